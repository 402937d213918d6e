# `payout` gave up on an expired row two blocks before it would have searched for it

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** a developer (a model), who reran [an earlier case](payout-hangs-on-pruned-signed-row.md).

**Symptom.** A rerun just after a row's expiry exited with code 8, although two gateways had every block.

**Cause.** The row failed once it had expired and the validators had pruned its window. The search of blocks began only two blocks later, to leave time for attestations.

**Fix.** Validators that have pruned the window cannot attest it, so the search then starts at the expiry.

**Test.** `TestBlocksDecideATransactionWithAPrunedWindowRightAfterItsExpiry`. The earlier case now pays the row.
