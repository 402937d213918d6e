# `governance submit` called an unexecuted recovery "already in effect"

**Found by** an independent tester (a model).

**Symptom.** After a recovery with a mistyped height, the corrected file gave exit code 0, although its sequence was used and
transfers still failed.

**Cause.** The fix of [set-update-rerun-fails](set-update-rerun-fails.md) accepted any client height at or above the proposal's.

**Fix.** A higher one must be a height of the other ledger, with that ledger's validator set.

**Test.** `internal/cli/testdata/set_change.txtar`.
