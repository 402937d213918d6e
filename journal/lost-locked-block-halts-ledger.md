# A ledger halts if every copy of a locked block is lost

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A validator precommits a block and restarts without its consensus log. It gets a quorum of precommits, and finalizes nothing unless a peer has the block.

**Cause.** The signing state keeps [the lock](returning-validators.md#the-lock), but only the log has an undecided block's bytes.

**Open.** No fix was built. Releasing the lock could fork the ledger. A second copy would cost a synced write before each precommit, and would be on the same disk.

**Test.** `TestKnownBugLostLockedBlockHaltsTheLedger`, whose control keeps the log.
