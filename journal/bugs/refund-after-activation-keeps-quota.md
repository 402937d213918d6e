# A transfer sent on version 2 and refunded on version 3 kept its outflow quota

**Found by** an independent tester (a model).

**Symptom.** After the refund, `remaining_outflow` stayed at 999 of 10,000, and the repeated transfer failed with `flow_limit_exceeded`.

**Cause.** The first block of version 3 takes over the count of the last fixed window. Its entry began at that block's height, so it
seemed to include no earlier packet.

**Fix.** The entry begins at the window's first height. That changes the state after an activation, and preceded the release of version 3.

**Test.** `TestRefundAfterTheUpgradeReturnsOnlyTheQuotaOfTheLastWindow` in `internal/ledger`.
