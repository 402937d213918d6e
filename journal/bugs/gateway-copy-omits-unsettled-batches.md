# A gateway's copy counted as complete without the unsettled batches of missing blocks

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model), by reading.

**Symptom.** `proofrelay_gateway_backfill_blocks` was 0 while that copy failed. If the old gateway was retired then, a batch that was refunded
before the next attempt was lost.

**Cause.** The progress of `copyUnsettledBatches` was a local variable.

**Fix.** The metric counts the highest missing height until that copy has finished.

**Test.** `TestUncopiedUnsettledBatchesKeepTheCopyIncomplete`. The fake validators now serve an empty listing.

**Cost.** With upstreams of release 0.2.0, the metric stays positive while a batch of a pruned block is unsettled. With `--retention`, it is 1
during the listing that follows each removal.
