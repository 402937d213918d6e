# The error for a truncated `payout` cache named no remedy

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model).

**Symptom.** Every run with a new ID failed with "file is truncated".

**Cause.** The cache is opened like a store, and a damaged store is refused.

**Fix.** The error says to delete the cache. A run does not do that itself: the cache may have had the only record of a pruned payment, which
`--ledger` and `--first-height` would then skip unnoticed.

**Test.** The end of `TestPayoutCachesAPaymentThatExecutesDuringItsWait`.

**Cost.** None.
