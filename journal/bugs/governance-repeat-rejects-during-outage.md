# A repeated `governance submit` reported a rejection of an executed recovery

**Found by** an independent tester (a model), who saw it once. The test below reproduced it.

**Symptom.** The command exited with code 3, and said that this or another proposal had used the sequence.

**Cause.** To recognize a recovery's effect, the command asks the other ledger. It took a failure of that query for the absence of the effect, and did the same for a seal.

**Fix.** Such a failure is the command's error, with exit code 4.

**Test.** The end of `internal/cli/testdata/governance.txtar`.

**Cost.** None.
