# The example exchange reported earlier withdrawals without the current fields

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model).

**Symptom.** `-report` had no `state` or `transaction_id` for a withdrawal that was paid before the migration.

**Cause.** The migration does not rewrite closed records, and the report printed them as stored.

**Fix.** The report adds the current fields to the stored ones. Of those records, only a paid one gets a `state`.

**Test.** `TestReportAddsTheCurrentFieldsToALegacyWithdrawal`.
