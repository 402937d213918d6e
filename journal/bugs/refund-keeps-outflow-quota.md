# After an opposite transfer, a refund returned no outflow quota

**Found by** an independent tester (a model).

**Symptom.** On version 3, with a limit of 1,000,000, a transfer of 900,000 was refunded after 1 unit had come back. Only 100,001
remained.

**Cause.** Once a credit had offset any part of an entry, none of its packets could return quota, so that none returned it twice.

**Fix.** An entry records how much of it is offset, and refunds return all but that amount. An entry covers a 24th of the window,
and does not know which of its packets a credit offset. So refunds can still return less than their amount, by at most the credits
that offset their entry, whose quota has been returned once already. An exact value would need an entry per block.

**Test.** `TestRefundReturnsTheQuotaThatNoCreditHasOffset` in `internal/ledger`.
`TestUsedQuotaCoversEveryIntervalWhateverIsRefunded` checks that the limit still holds.
