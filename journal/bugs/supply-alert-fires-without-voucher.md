# `SupplyNotMonitored` fired for a denom without a voucher

**Found by** an independent tester (a model), by reading.

**Symptom.** The alert fired for good once a denom was listed on only its own ledger.

**Cause.** It took a missing voucher series for a ledger that does not report.

**Fix.** That case fires only while fewer than two ledgers have a current target.

**Test.** `deploy/prometheus/alerts_test.yml`.
