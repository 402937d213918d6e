# `audit` blamed the honest ledger after a recovery to a slightly too high height

**Found by** an independent tester (a model).

**Symptom.** Seven to nine false violations, among them unbacked vouchers.

**Cause.** The first fix of [audit-hangs-on-future-client-height](audit-hangs-on-future-client-height.md) still took a recovery's
height as a dependency, and broke the resulting cycle at the wrong block.

**Fix.** A recovery verifies no header, so its block depends on nothing.

**Test.** `TestRecoverySlightlyAboveTheTipIsNoViolation` in `internal/audit`.
