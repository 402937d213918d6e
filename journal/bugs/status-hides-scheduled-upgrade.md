# `status` asked for the proposal of an upgrade that was already scheduled

**Found by** an independent tester (a model).

**Symptom.** After `propose upgrade --height` had executed, `status` printed a command that would activate the version at once. `governance show`
lacked the schedule, and a repeated `submit` exited with code 3.

**Cause.** The command line read only the active version.

**Fix.** The three commands use `Ledger.GetScheduledUpgrade`. No provable state entry has the schedule, so a quorum's `GetStatus` answers must agree.
If none does, `status` calls the upgrade neither due nor scheduled.

**Test.** `TestScheduledUpgradeIsShownAndNotDue` in `internal/cli`.

**Cost.** Two more queries, only below the latest version.
