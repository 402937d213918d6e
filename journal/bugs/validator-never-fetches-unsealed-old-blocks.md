# A validator never restored unsealed old blocks from a slow archive

**Found by** an independent tester (a model).

**Symptom.** On an upgraded network without a seal, it downloaded headers for 60 s, stored nothing, and started again ten minutes later.

**Cause.** A gap was scanned upward, so its first block needed the whole descent by parent hashes. Each turn had a new reader, which knew none of them.

**Fix.** One reader serves all turns, and a linked segment counts as progress. Unsealed old blocks are copied by segment, newest first, so a restart keeps them too.

**Test.** `TestInterruptedFillsStoreSignedBlocksBeforeTheGapIsComplete`.

**Cost.** A validator downloads those segments one at a time instead of eight.
