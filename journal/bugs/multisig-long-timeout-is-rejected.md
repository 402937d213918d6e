# A k-of-n transfer with a timeout near 30 days was rejected

**Found by** an independent tester (a model), by reading.

**Symptom.** `multisig build` wrote a transaction that `submit` could not pay, after all members had signed it.

**Cause.** The ledger counts the longest timeout from its light client's height. The command counted from the destination's tip.

**Fix.** Online, the command uses `ComputeTimeoutHeight`, as `transfer` does. With `--height` it cannot know the lag.

**Test.** `internal/cli/testdata/multisig_timeout.txtar`.
