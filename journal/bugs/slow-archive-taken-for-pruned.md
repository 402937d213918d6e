# A slow archive's blocks were taken for pruned

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), as `upgraded-exchange-skips-slow-archive`, `new-exchange-records-gap-at-slow-archive` and `new-exchange-starts-after-slow-archive`.

**Symptom.** The only endpoint with some old blocks needed 6 s per response. A new exchange database never credited their deposits, and one upgraded from 0.2.0 paid a withdrawal twice.

**Cause.** [The fix for withheld blocks](new-exchange-waits-for-withheld-blocks.md) made the search for a gap's end drop an endpoint after 5 s or one failure. Its users skipped the result permanently,
including `payout` for a range between two pruned blocks.

**Fix.** `FindGap` and `FindOldestHeight` fail unless every endpoint has answered. Only their result is skipped permanently. The exchange still starts at once with `FindOldestHeightFrom`, but stores
the blocks that it passes as `pending_ranges`, and reads them concurrently until each is credited or pruned everywhere.

**Test.** `TestGapExcludesTheBlocksOfASlowOrFailingArchive`, `TestNewDatabaseReadsTheBlocksOfAFailedArchiveLater` and `TestUpgradeDoesNotSkipTheBlocksOfAFailedArchive`.

**Cost.** An upgrade's withdrawals wait for an endpoint that is down. A range stays pending until that endpoint answers or leaves the network file, and older deposits can be credited after newer ones.
The search trusts each endpoint's list of its ranges, so an endpoint can hide its own blocks.
