# A decomposed ID of release 0.2.0 was paid twice

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** 0.2.0 submitted a row whose ID had a combining accent, and its journal was lost. This release paid the unchanged row again.

**Cause.** The store's key had gained Unicode composition, and nonces derived from the key.

**Fix.** Nonces derive from 0.2.0's normalization again, separately from the key. A search in blocks also tries the ID's common spellings (`ListPaymentIDs`).

**Test.** `TestPaymentIDIsThatOfRelease020`, `payout.txtar`.
