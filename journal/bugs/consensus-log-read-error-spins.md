# A read error in the consensus log made a starting validator spin

**Found by** an independent tester (a model).

**Symptom.** With EIO on `consensus/wal`, the validator repeated the read without end, logged nothing and ignored SIGTERM.

**Cause.** CometBFT's decoder reports a read error as a corrupt record. The search for a height's marker skipped such records at the same offset, and after the
marker one passed for the end of the log.

**Fix.** The validator searches the log itself, through a reader that records errors, and exits with the first one.

**Limit.** CometBFT still makes its own search when the engine starts, in a file that the validator has just written and synced.

**Test.** `TestReadErrorIsNeitherRepeatedNorTakenForTheEndOfTheLog`.
