# The takeover of a large backlog never committed on a slow database

**Found by.** An independent tester (a model).

**Symptom.** With 200,000 pending withdrawals and a slow server, a restarted replica never became ready.

**Cause.** One statement moved all rows, and was rolled back at its timeout of 10 s each time.

**Fix.** Each heartbeat moves at most 8,192 rows of an owner. A new session finds the rows of deleted replicas, so it continues the takeover of one that has died.

**Test.** `TestTakeoverContinuesInBoundedSteps`.

**Cost.** A takeover moves at most 32,768 rows per second.
