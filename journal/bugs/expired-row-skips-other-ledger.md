# A signed row was paid without a search of the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** A run was killed after it signed a row. The row's denom was edited, and another store paid it from the other ledger. A rerun of the original file paid it again.

**Cause.** The search covered only IDs without a transaction, but a run submits a signed row, and replaces an expired one.

**Fix.** It covers the result of `ListUnexecutedIDs`: every ID for which the run may sign or submit.

**Test.** `TestPayoutSearchesTheOtherLedgerForASignedRow`.

**Cost.** A run that resumes signed rows needs the other ledger too, or `--ledger`.
