# The example exchange reported earlier withdrawals without the current fields

**Found by** an independent tester (a model).

**Symptom.** `-report` had no `state` or `transaction_id` for a withdrawal that was paid before the migration.

**Cause.** The migration does not rewrite closed records, and the report printed them as stored.

**Fix.** The report adds the current fields to the stored ones. Of those records, only a paid one gets a `state`.

**Test.** `TestReportAddsTheCurrentFieldsToALegacyWithdrawal`.
