# A crash during pruning left advertised blocks that could not be served

**Found by** a model that reviewed the code and logs.

**Symptom.** `no block is stored` for the earliest heights, until the next pruning.

**Cause.** Their validator sets were deleted in `Commit`, before CometBFT pruned the blocks.

**Fix.** They are deleted after the blocks.

**Test.** `TestInterruptedPruningLeavesEveryAdvertisedBlock`.

**Cost.** A crash between the two steps leaves the sets of one pruning on disk.
