# `payout` exited as if nothing were signed

**Found by.** An independent tester (a model).

**Symptom.** With `--wait-timeout` and no relayer, it exited with 4 and printed no ID. A script that followed the exit code table paid again.

**Cause.** The report listed only refunded and failed rows. A refused rerun printed no report, although an earlier run's rows were pending.

**Fix.** A failed run lists every row with its state and transaction ID, from the store if it was refused. If that output fails, the exit code is 10.

**Test.** `internal/cli/testdata/payout.txtar`.

The tester's script passed before the fix, because it took the network ID in the store's path for a transaction ID. With `--store` it failed.
A run that ends before it has opened its store, such as on an unreadable file, still says nothing about earlier runs.
