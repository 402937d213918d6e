# `audit` took a forged credit for an ordinary one on pruned history

**Found by** an independent tester (a model).

**Symptom.** A forged batch that claimed source height 1 gave no violation and no unchecked packet.

**Cause.** Any unknown batch passed if its own source height, which the forger chooses, was below the first checked block.

**Fix.** Its index must also precede those that the checked blocks send. Such a credit counts as unchecked, once, and a second
credit or a refund of it is a violation.

**Test.** `TestCreditOfABatchFromPrunedHistoryIsCountedOrRefuted` in `internal/audit`.
