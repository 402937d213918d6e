# A ledger halted if every log with a locked block was lost

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A validator precommits a block and restarts without its consensus log. It gets a quorum of precommits, and finalizes nothing unless a peer has the block.

**Cause.** The signing state keeps [the lock](../returning-validators.md#the-lock), but only the log has an undecided block's bytes.

**Fix.** The block is synced to `locked-blocks/` before its precommit is signed. There are two slots, so a crash before the signature leaves the
previous lock's block. A restarted validator proposes that block in its turn, and gives it to the state machine when a quorum's votes name it.
Releasing the lock instead could fork the ledger.

**Cost.** One more synced write per height. Its time was not measured.

**Test.** `TestPrecommittedBlockIsFinalizedAfterTheLossOfEveryLog`, `TestLockedBlockIsProposedAgainAfterTheLossOfEveryLog` and
`TestUnsignedBlocksDoNotReplaceTheLockedOne`.
