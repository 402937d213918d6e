# One customer's channel openings got 90% of all other payments refused

**Found by** an independent tester (a model).

**Symptom.** At 2,500 openings a second, sends were refused at any fee while blocks were 6% full. After the fix, none of 1,040 was.

**Cause.** The pool had one weight for all resources of a block, in which an opening counts 16. Whole requests at several validators took it to several blocks.

**Fix.** Each resource has its own rate and capacity ([design](../pool-resources.md)). The builder defers only the transactions that need a used-up resource,
and their later account sequences.

**Cost.** A flush seals up to three bundles per fee class instead of two. The fee estimate no longer rises for openings, long memos or further signatures.

**Test.** `TestUsedUpResourceRefusesOnlyItsOwnUsers` and `TestExcessOfAHeavySenderLeavesRoomForLightOnes` in `internal/validator/mempool`, and
`TestUsedUpResourceDefersOnlyItsUsersAndTheirSuccessors` in `internal/ledger`.
