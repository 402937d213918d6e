# `payout` fell back to a cache that no run had kept current

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** On a pruned network, while the other ledger's store was locked, a run refused a new ID. With `--ledger`, it paid an ID that the other ledger had paid.

**Cause.** Since the [`.latest` file](other-ledger-search-is-quadratic.md), runs advanced that store instead of the cache. The blocks that the cache lacked were pruned.

**Fix.** A run advances the cache before it searches the latest store. That store replaces only the comparison of each ID with each payment, and only if both
have read every required block. A wait for the lock was rejected, because a lost or damaged store leads to the same cache.

**Test.** `TestPayoutKeepsTheCacheCurrentWhileItUsesTheLatestStore`.

**Cost.** Such a run downloads the other ledger's new payments twice. If the cache lacks pruned blocks, it needs `--first-height` even if the latest store has them.
