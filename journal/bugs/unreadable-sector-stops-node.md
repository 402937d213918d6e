# One unreadable sector in an old segment stopped a node

**Found by** an independent tester (a model), by reading. The test below reproduced it.

**Symptom.** A read of that block gave `EIO`, which a node takes for a failed disk. Every query of the block, and the scrub, would stop it again.

**Cause.** Only a failed checksum counted as damage.

**Fix.** A block or a commit whose read gives `EIO` becomes a gap in memory, and its repair writes a new file. A failed write or sync still stops the node.
The first fix removed such a block like a damaged one, which [lost data](transient-read-error-deletes-last-copy.md).

**Test.** `TestUnreadableSectorBecomesAGapThatFillCloses`.

**Cost.** A read error that ends can cost a download. An unreadable sector in a hashes file still stops the node, and one in the offset table of a partial segment stops its start, until the operator moves that file aside.
