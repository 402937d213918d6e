# A gateway's copy counted as complete without its upstream's refunded batches

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** The old gateway had block 1, a later gap, and the only copy of a refunded batch from that gap. Its replacement reported
`proofrelay_gateway_backfill_blocks` as 0, and then answered 410 to every statement across the refund.

**Cause.** Only one exit of `copyGap` requested refunded batches, and it was not the one for a gap whose lowest height was copied.
The metric also ignored a request that failed, or that did not fit into 10 s.

**Fix.** A loop of its own copies the batch of every settlement that lacks one. That includes acknowledgements, which their fee receiver's
statement needs. The metric counts the batch's source height until it is copied or every upstream gateway has refused it as pruned.
A statement that waits for such a download gives `unavailable`.

**Test.** `TestBackfillBlocksIsZeroOnlyWhenRefundedBatchesAreCopied`.

**Cost.** A batch that no upstream has costs one request per upstream and minute, and one per 8 s while an upstream fails.
