# `audit --from` just after a recovery to a lower height reports a false violation

**Found by** an independent tester (a model).

**Symptom.** A recovery names a height below one that the light client had verified. An audit that starts before the next header
reports that the vouchers exceed the escrow.

**Cause.** The audit takes the client height of its first block as the highest that was ever verified, and compares the vouchers
with escrows from before their transfers.

**Fix.** No block records the highest verified height, and the blocks before the start may be pruned. It is, however, below the other
ledger's first block that verified the start, and at most that ledger's tip. If the start's trailer allows an earlier recovery, the
audit uses that bound. The same mistake reported an acknowledgement without a credit, which now counts as unchecked.

**Cost.** An excess of vouchers that ends within one header relay of the start went unreported, which is [fixed](audit-misses-short-excess-after-recovery.md).

**Test.** `TestAuditThatStartsAfterALoweredRecoveryFindsNoViolation` in `internal/audit`.
