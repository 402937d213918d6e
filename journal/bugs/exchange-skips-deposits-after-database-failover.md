# The exchange skipped deposits after a failover to an older copy

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** PgBouncer was pointed at a lagging replica. The running exchange never credited the deposits that the replica lacked.

**Cause.** `storePage` accepted any page above the stored cursor, and the follower continued from its position in memory.

**Fix.** `storePage` fails with `store.ErrRolledBack` if the stored cursor is below the one that this process last read or wrote.
A restart continues from the replica's cursor.

**Test.** `TestCursorOfAnOlderCopyDoesNotSkipDeposits`.

**Cost.** The exchange exits at such a failover.
