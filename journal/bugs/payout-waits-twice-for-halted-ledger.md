# `payout --ledger` waited twice for a halted ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). A regression of [the fix for a stale cache](payout-falls-back-to-stale-cache.md).

**Symptom.** The other ledger halted with a pending round. With 4 s blocks it counts as halted after 22 s, but `--wait-timeout 40s` ended with exit code 4 and paid nothing.

**Cause.** After the search of the latest store reported the stall, `checkCounterpartyStore` searched the cache, which waited for the same round again.

**Fix.** The searches share the height of the stall. The second waits only if the ledger has finalized a block since.

**Test.** `TestPayoutWaitsOnceForAHaltedLedger`.

**Cost.** None.
