# A cancel lost to a payment that two validators had bundled

**Found by** an independent tester (a model).

**Symptom.** The payment executed in a third to a half of the blocks, depending on the proposer.

**Cause.** Only the bundle with the payment's reservation was ordered behind the cancel, and not the one with its copy.

**Fix.** The builder executes a copy of the replacement in front of every bundle with its payment ([design](../replacement-copies.md)).

**Cost.** One more small body in a block with a replacement.

**Test.** `TestReplacementExecutesInsteadOfItsPayment` and `TestRandomSubmissionsToSeveralPools` in `internal/validator/mempool`.
