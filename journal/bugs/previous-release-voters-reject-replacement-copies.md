# Validators of release 0.4.0 reject a proposal with many copies of replacements

- **Found by:** an independent tester (a model), on a ledger with two validators of each release.
- **How it shows:** After 40,000 sequenced payments and ten late cancels of one key, 6 of 6 blocks were about 2 s late. With four upgraded validators they were 0.4 to 0.8 s late.
- **Cause:** Only an upgraded voter [derives the copies](sequenced-cancels-make-voters-reject-block.md), and only from the cancels that it has.
- **Status:** Open, and caused by [the copies of replacements](../replacement-copies.md). That fix stays, because without it such cancels lose on every ledger.
- **Test:** `TestKnownBugVoterWithoutTheCancelRejectsItsCopies`, an expected failure. It models the old voter as one without the cancel.
