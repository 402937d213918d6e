# The balance check of `payout` omitted signed rows

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** After a kill with 600 of 1000 pending, added rows of 300 and 301 were signed, and one was paid.

**Cause.** Only unsigned rows were summed.

**Fix.** `checkEntries` first resolves expired rows, and then counts signed ones too. A row that has just executed would count twice, so a shortfall
is final only if no signed row's status has changed since.

**Test.** `TestBalanceCheckCountsSignedRowsOnce`, `TestBalanceCheckCountsExpiredRows`.
