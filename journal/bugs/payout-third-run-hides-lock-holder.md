# A third `payout` run hid the holder of a store's lock

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). [The fix for two runs](payout-search-locks-out-other-run.md) did not cover it.

**Symptom.** A `--store` run on Kestrel held Osprey's store for its search, and another Kestrel run ended meanwhile. The only run on Osprey exited with code 1,
"locked by another process". Nothing was paid, and a rerun was safe.

**Cause.** `openSharedStore` inferred the holder from the other ledger's default and latest stores, and every run replaces the `.latest` file.

**Fix.** Nothing is inferred. A search holds a `.lock` file beside the store, and a paying run waits for that file before it opens the store.

**Test.** `TestPayoutWaitsWhileARunWithAnotherStoreLocksItsStore`, which now starts the three runs instead of taking their locks itself.

**Cost.** One more file beside each store.
