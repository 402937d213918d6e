# With one validator of a pruned ledger down, `payout` on the other ledger paid an id again or waited

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** With `--ledger`, an `id` that the other ledger had just paid was paid again. With `--first-height 1`, a first run signed nothing until the validator returned.

**Cause, fix and test.** See [the wait for a failed endpoint](payout-waits-for-failed-archive-of-other-ledger.md), and
[the same fault with a gateway](payout-skips-archived-blocks-of-other-ledger.md).

**Cost.** The wait remains for a cache that has never seen every endpoint's answer, if `--first-height` is older than the other ledger's retained blocks.
The failed endpoint may be the only one with the payment, and nothing that the others say excludes that. `TestPayoutSearchesAPrunedLedgerWithOneEndpointDown`
has such a payment.
