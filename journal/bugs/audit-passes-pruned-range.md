# `audit --to` a pruned height checked nothing and passed

**Found by** an independent tester (a model).

**Symptom.** Exit code 0, with the empty range 79-77.

**Cause.** The default start was never compared with `--to`.

**Fix.** That gives `ErrHistoryPruned`, exit code 8. A default start that a pruning step passes is selected again.

**Test.** `TestRangeThatEndsInPrunedHistoryFails` in `internal/audit`.
