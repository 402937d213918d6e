# A large PostgreSQL table could not be migrated

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** A model that reviewed the code.

**Symptom.** A scan that took over a minute failed, so the migration and `-report` would never finish. Migrating 300,000 closed withdrawals,
which scans them twice, took 8.2 s. By extrapolation, the limit was at about four million.

**Cause.** One timeout covered all rows of a query, and their decoding.

**Fix.** Each row restarts the timeout. The migration still holds the table in memory.

**Test.** `TestPostgresScanMayOutlastTheRequestTimeout`.
