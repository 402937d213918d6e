# An import dropped the record of a paid row

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** Two journals of 0.2.0 had one ID, first as `signed` and then as `paid`. With `--first-height`, the row was paid again.

**Cause.** `Import` kept the first record of an ID. A `refunded` one hid later ones too.

**Fix.** `mergeRecord` lets `paid` replace any other state. Ranking states does not suffice for the rest, because either of two `signed`
records may have executed. An entry therefore keeps them all in `OtherAttempts`, resolves the oldest first, and is unsigned only when none is left.

**Test.** `TestImportKeepsEveryRecordThatMayHavePaid`, in both orders.
