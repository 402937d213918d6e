# An expired, merely signed row blocked its ID on the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), by reading.

**Symptom.** A run stopped after signing, and the transaction expired. With a denom of the other ledger, the row was refused as "signed" until the unedited row was run, which paid it.

**Cause.** `CheckUnusedIDs` took the stored state, which only a run that lists the row on that ledger updated.

**Fix.** It first stores the outcome of each expired transaction, as `Pay` does. Without a proof of non-inclusion the ID stays refused.

**Test.** `TestCheckUnusedIDsAcceptsOnlyAnIDWhoseTransactionExpired`.

**Cost.** A status query for such rows.
