# A failover during a block download paid a withdrawal twice

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** PgBouncer was pointed at a copy that lacked a payment. After a restart, the same request was paid again.

**Cause.** The payer read the cursor from the primary and raised it on the copy, over the block with the payment. Both had its fencing token.

**Fix.** Each write of a payer increments a stored revision. A later write, or a read of entries, fails with `store.ErrRolledBack` if the revision is lower.
Checking only the cursor would miss a failover between the search and the signature.

**Test.** `TestFailoverDuringABlockDownloadPaysOnce`.

**Cost.** The program must restart after such a failover.
