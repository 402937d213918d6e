# A wiped validator took its key for new although its blocks had its votes

**Found by** a model that reviewed the [fix for late first starts](late-first-start-leaves-ledger-stalled.md). No release had it.

**Symptom.** Three of four validators lose their disks. One downloads the chain, and the fourth then fails. That one logs
`resuming from the local signing state` with an empty state, so it can sign a height twice.

**Cause.** That fix accepts an empty state at any height if no peer has another record or a vote of the key. Wiped peers have neither.

**Fix.** Votes in the validator's own blocks count like those that peers show. Only keys that are missing from the latest commit can
still pass as new, and those have less than a third of the power.

**Test.** `TestValidatorIsNotNewIfItsOwnBlocksHaveItsVote`.
