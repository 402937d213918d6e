# An archive that failed pages stalled a new exchange database

**Found by** an independent tester (a model), as a lead. A test on a devnet reproduced it.

**Symptom.** The only endpoint with some old blocks answered requests for one block, and failed larger ones. No later deposit was credited, so those could be pruned meanwhile.

**Cause.** The search proved that block with a probe, the read failed, and `startDeposits` and `creditEarlierDeposits` repeated both.

**Fix.** If the search fails or the read stores no page, all remaining blocks from before the database's creation become a pending range. A range whose first block is unreadable
is split at a later block whose page is readable. Each split takes at most the upper half, so it does not race with pruning.

**Test.** `TestArchiveThatAnswersOnlyProbesDelaysOnlyItsOwnBlocks`.

**Cost.** After an outage during that first read, `cursor` passes blocks that are still in `pending_ranges`. A range whose first and last blocks are both unreadable
is not split by reads, and stays pending.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
