# The search of a `payout --store` run made the other ledger's default run fail

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** The default run ended with "locked by another process" and exit code 1.

**Cause.** A run waited for its own store only if the other ledger's default store was locked too. The holder of the lock used another store.

**Fix.** It also waits if the other ledger's latest store is locked.

**Test.** `TestPayoutWaitsWhileARunWithAnotherStoreLocksItsStore`.

**Cost.** A second run on one store is refused after 2 s instead of 1 s.
