# A customer that used up an outflow quota got an exchange throttled in every denom

**Found by** an independent tester (a model).

**Symptom.** After 8,000 of its transfers had failed, 39 of 60 requests of the exchange were refused with `sender_failures` on an idle ledger.

**Cause.** The pool charged `flow_limit_exceeded` to the sender, although any customer can cause it.

**Fix.** It charges neither that nor `channel_closed`, nor the later account sequences that fail behind such a transaction.

**Cost.** A sender that exceeds a quota by itself is not throttled either. The pool [admits others in place of its
failures](../pool-resources.md#admission-without-payment).

**Test.** `TestSenderIsNotChargedForAnOutflowQuotaThatAnotherUsedUp` in `internal/validator/mempool`.
