# A new gateway with `--retention` refused every statement across a refund

**Found by** an independent tester (a model).

**Symptom.** A gateway started with `--retention` on an empty directory. A refund was within the retention, and its saving block was older.
Every account's statement across the refund gave 410, although the upstreams had every block.

**Cause.** The backfill stopped at the first expired height, and requested neither the batch nor its block.

**Fix.** The [loop that copies settled batches](gateway-copy-omits-refunded-batches.md) is independent of the retention. If no upstream gateway serves
the batch, or the gateway follows validators, it downloads and verifies the expired block, and stores only the batch. Indexing that block would
pin its other batches forever, because their settlements may have expired.

**Test.** `TestGatewayWithRetentionCopiesTheRefundedBatchOfAnExpiredBlock`.

**Cost.** One block download per such source height. The refund's row has no transaction ID or proof.
