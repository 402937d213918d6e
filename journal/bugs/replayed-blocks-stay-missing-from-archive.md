# A validator discarded the last copy of the blocks that it replayed

**Found by** an independent tester (a model).

**Symptom.** All validators lost their archives, and restored heights 1 to 128 from a mirror. They executed the later blocks again from their block logs, but those heights stayed missing.

**Cause.** `History.Append` ignored every height up to the durable height in the database, even if the archive lacked it.

**Fix.** It stores such a block, and a checkpoint syncs the archive before it passes the block.

**Test.** `TestReplayStoresTheBlocksThatTheArchiveHasLost`.

**Cost.** A start after such a loss also writes those blocks. Blocks below the newest checkpoint are not replayed, so they still need a copy.
