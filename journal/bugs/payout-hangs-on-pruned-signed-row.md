# `payout` waited forever for an expired row

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** The validators had pruned the row's window, and two gateways retained it. The row stayed `signed`.

**Cause.** Only validators attest non-inclusion, and the payer accepted no other proof.

**Fix.** If the status is still unknown three blocks after the expiry, `resolveExpired` searches the verified blocks that could have executed the transaction.
If no endpoint serves them, the row fails with that cause.

**Test.** `TestBlocksDecideAnExpiredTransactionWithoutAttestations`.
