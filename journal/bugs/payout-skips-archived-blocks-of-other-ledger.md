# `payout` paid an id again although one endpoint retained its payment on the other ledger

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model), who also saw the exit code 8. A model that read the code found the cases of the cache and the gateway.

**Symptom.** On a pruned network, with `--first-height` or `--ledger` and no store of the other ledger, an `id` that the other ledger had paid was paid again:

- if only one endpoint retained the payment,
- if the cache had the payment, but the block at its cursor was pruned,
- with `--ledger`, if the validators retained the payment and the only gateway was down.

The search also ended with exit code 8 if its first block was pruned before it was read.

**Cause.** After a missing block, the search made one more attempt, from the height that a quorum retains. `CheckUnusedIDs` returned a failure of the
download before it compared the stored payments, and the second attempt ignored those below its first height.

**Fix.** `UnreadBlockError` names the missing block, and the blocks before it are stored and compared. The search continues at the next block that any
endpoint proves, as often as necessary. Without most gateways it continues at the validators' oldest block, under the rules for
[a failed endpoint](payout-waits-for-failed-archive-of-other-ledger.md). The height that every endpoint has reported as pruned is now in the cache,
because it holds only together with the cache's payments. Missing announcements of the current window count as a pending round, so `--ledger` waits for them.

**Test.** `TestPayoutSearchesEveryRetainedBlockOfTheOtherLedger`, with one subtest per case.

**Cost.** A bisection per gap in each run with new IDs, and one download of an archive's blocks. After the loss of the cache, `--first-height` waits
for a failed endpoint again. An endpoint that proves block summaries and withholds the payments can slow the search to one block per attempt: remove it from the network file.
