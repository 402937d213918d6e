# With a retention period, refund rows lack their proofs

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model), by reading.

**Symptom.** A statement with `include_proofs` listed a refund with its transaction ID and no proof.

**Cause.** The proof starts at the saving block, which expires before the refund's block does.

**Fix.** Pruning pins a block until the last settlement of its batches has expired too. A pinned block is outside the indexed
ranges, and a lookup finds one of its transfers only once that has a retained settlement, because its credit may be pruned.

**Test.** `TestRetainedRefundKeepsItsRowAndProofWhenItsSavingBlockExpires`. `TestPruningRemovesEveryKeyOfExpiredBlocksAndNoOther`
required the deletion of an unsettled transfer's block. It now settles that transfer, and requires that no pin remains.

**Cost.** A block with a declined transfer stays for that transfer's timeout beyond the retention. One whose settlement is in a
permanent gap of the index stays for good.
