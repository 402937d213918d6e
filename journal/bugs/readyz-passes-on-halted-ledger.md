# After a restart, `/readyz` passed on a halted ledger

**Found by** an independent tester (a model).

**Symptom.** A restarted validator answered 200 while its last block was 25 s old, against a limit of 9 s. `devnet up` succeeded too.

**Cause.** The age counted from when the process first saw the height. `devnet up` waited only until queries were answered.

**Fix.** The age is at least the time since the block's commit, as in `block_age_seconds`. `devnet up` also waits for a healthy validator
of each ledger.

**Cost.** A ledger that starts long after its `genesis_time` is not ready until its first block.

**Test.** `TestValidatorThatRestartsOnAHaltedLedgerIsNeverHealthy`.
