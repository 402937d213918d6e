# `devnet up` halted a running devnet of 0.2.0

**Found by** an independent tester (a model).

**Symptom.** It activated version 3 on the old processes, all validators stopped, and the command hung.

**Cause.** It restarted processes only if the files were those of 0.1.0.

**Fix.** Processes that were already running are restarted before any activation.

**Test.** `TestOnlyADevnetOfAnOlderVersionIsRestarted` in `internal/devnet`.
