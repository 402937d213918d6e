# A restarted validator never counted an overdue refund as backlog

**Found by** an independent tester (a model).

**Symptom.** With no relayer running, a declined packet stayed in `declined_packets` after its timeout, so no backlog alert fired.

**Cause.** The other ledger's height is estimated from the age of its last verified header. Only executing that header set the age, so it stayed 0
after a start from a later checkpoint.

**Fix.** Loading a checkpoint or snapshot dates the header by a binary search of the stored block summaries. After a snapshot that block is not stored yet, which
first left the alert late. The search is now repeated whenever the history's gaps change. If no peer retains the block, the oldest stored one counts.

**Test.** `TestHeaderBelowACheckpointIsDatedByItsFirstBlock` and `TestHeaderBelowASnapshotIsDatedAgainFromFetchedHistory` in `internal/validator/replica`.
