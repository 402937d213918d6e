# A long restore paused for ten minutes after each minute

**Found by** an independent tester (a model).

**Symptom.** A validator stored 384 of 512 blocks from a slow mirror in 60 s, still counted all as missing, logged that no archive supplies them, and sent no further request.

**Cause.** A turn of the archives copied commits only after all blocks, and only a block with its commit counted as progress. A turn without progress was followed by a pause of ten times its length.

**Fix.** A turn first copies the commits that the last one left. Any stored block counts as progress. The long pause applies only while peers supply blocks. A turn that times out without a
result doubles the next one, up to 16 minutes, so one large block on a slow link can finish.

**Test.** `TestInterruptedFillsStoreSignedBlocksBeforeTheGapIsComplete`. Only the tester's script covers the pause, and nothing covers the doubling.

**Cost.** A slow archive can keep the peers waiting for 16 minutes instead of one.
