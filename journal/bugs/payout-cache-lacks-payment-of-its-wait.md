# The `payout` cache lacked a payment that executed during the run's wait

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), by reading.

**Symptom.** A run waited on the other ledger's latest store, saw a payment of its ID execute, and was refused. That block was pruned and the store lost.
The next run, with `--ledger`, no longer found the payment.

**Cause.** The run advanced the cache only before its wait.

**Fix.** It also advances the cache after each block of the wait.

**Test.** `TestPayoutCachesAPaymentThatExecutesDuringItsWait`.

**Cost.** The cache is opened, and so read, once per block of a wait. A payment after the key's last run still reaches the cache only in the next,
so `--ledger` and `--first-height` skip it if it is pruned by then and its store is lost. No record of it then exists.
