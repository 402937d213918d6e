# `relayer --once` hangs while a version 1 batch is blocked

**Found by** an independent tester (a model).

**Symptom.** With a pause that holds such a batch, it still ran after 40 s. `status` said that the transfer waits for a relayer.

**Cause.** `newSettledCondition` exempts only batches with a proven receipt, and a `credit_blocked` one has none.

**Fix.** Not tried yet.

**Test.** `test/knownbugs/relayer-once-hangs-on-blocked-batch/run.sh` is an expected failure.
