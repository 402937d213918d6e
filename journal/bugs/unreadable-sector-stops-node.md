# One unreadable sector in an old segment stopped a node

**Found by** an independent tester (a model), by reading. The test below reproduced it.

**Symptom.** A read of that block gave `EIO`, which a node takes for a failed disk. Every query of the block, and the scrub, would stop it again.

**Cause.** Only a failed checksum counted as damage.

**Fix.** `EIO` in a read of a block or a commit counts as damage. The block becomes a gap, and its repair writes a new file. A failed write or sync still stops the node.

**Test.** `TestUnreadableSectorBecomesAGapThatFillCloses`.

**Cost.** A disk that fails two reads of a block and then recovers costs a download. An unreadable sector in a hashes file still stops the node, until the operator deletes that file.
