# `audit --from` just after a recovery to a lower height reports a false violation

**Found by** an independent tester (a model).

**Symptom.** A recovery names a height below one that the light client had verified. An audit that starts before the next header
reports that the vouchers exceed the escrow.

**Cause.** The audit takes the client height of its first block as the highest that was ever verified, and compares the vouchers
with escrows from before their transfers.

**Fix.** None yet. No block records the highest verified height, so the audit would have to search earlier blocks for the last
recovery, and those may be pruned.

**Test.** `TestKnownBugAuditFromAfterLoweredRecovery` in `internal/audit` is an expected failure.
