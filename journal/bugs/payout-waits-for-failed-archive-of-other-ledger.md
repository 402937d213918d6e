# `payout` waited for a failed endpoint of a pruned ledger that it did not pay from

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** A model that read the fix of [a lower first height](first-height-outlasts-its-run.md).

**Symptom.** With `--first-height` and one of four Osprey endpoints down, a run on Kestrel retried until its timeout.

**Cause.** Each run first searches the other ledger from height 1, and skipped pruned blocks only after `ErrHistoryPruned`, which needs every endpoint's answer.
With `--ledger` the same error ended the search before it had read the retained blocks.

**Fix.** Skipping after any missing block would pay twice if the failed endpoint is the only archive. So with an endpoint down, `--first-height` skips only
blocks that verified headers show to be older than its own, or that an earlier run found pruned at every endpoint. The cache records that height.
With `--ledger` the retained blocks are searched.

**Test.** `TestPayoutSearchesAPrunedLedgerWithOneEndpointDown`.

**Cost.** A first run whose `--first-height` is older than the retained blocks still waits for the endpoint, which may have the payment.
