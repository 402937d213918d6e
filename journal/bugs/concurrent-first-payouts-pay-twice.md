# Two first `payout` runs that started together paid one ID on both ledgers

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** With one new state directory and one run per ledger, both runs paid the ID in 7 of 20 attempts.

**Cause.** Since the [`.latest` file](other-ledger-search-is-quadratic.md), a run looked for the other ledger's store before it had created its own. Neither run found one.

**Fix.** A run looks for that store while it holds the lock of its own.

**Test.** `TestPayoutWaitsForAStoreThatIsCreatedAfterItsOwn`.

**Cost.** None.
