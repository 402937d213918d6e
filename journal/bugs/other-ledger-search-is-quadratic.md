# With `--store`, each new ID is compared with each payment of the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** After 7,200 payments on one ledger, each file of 7,200 rows on the other took 10.5 to 10.8 s of CPU time, against 1.1 s with the default stores.

**Cause.** The `.cache` file attributes no payment, so `markReusedIDs` hashes every pair.

**Fix.** Each run records the path of its store in the state directory, and the other ledger's runs search that store. Any store of the sender gives
the right answer, because its cursor tells what it lacks.

**Test.** `TestPayoutSearchesTheLatestStoreOfTheOtherLedger`. The script that showed the bug took 2.1 s of CPU time for its last file.

**Cost.** A run locks and advances the other ledger's store, and [also advances the cache](payout-falls-back-to-stale-cache.md). If the store is locked or unusable, or the state directory is not permanent, the run uses the cache and hashes every pair:
no event shows a nonce, so only a store knows a payment's ID.
