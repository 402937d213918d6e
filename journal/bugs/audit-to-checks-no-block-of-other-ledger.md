# `audit --to` passed although it checked no block of the other ledger

**Found by** an independent tester (a model).

**Symptom.** Osprey had pruned the blocks that `--to kestrel=H` depends on. The audit left every packet unchecked, and exited with code 0.

**Cause.** [The check for an empty range](audit-range-skips-other-ledger.md) ran only with `--from`.

**Fix.** It also runs with only `--to`, so the exit code is 8. A first version also refused a range without any unchecked packet, which another tester found.

**Test.** `TestOtherLedgerFollowsARangeThatValidatorsHavePruned` in `internal/audit`.
