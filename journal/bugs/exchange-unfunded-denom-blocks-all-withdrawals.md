# A withdrawal of an unfunded denom stopped all others

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** A funded withdrawal waited for the end of the signing window.

**Cause.** The announcement used the denom of the round's first entry, could not execute, and stayed pending until it expired.

**Fix.** `selectAnnouncementDenom` selects a funded denom. An empty wallet has none, so a rejected announcement is replaced once another denom can pay
the fee. The new one also covers the old round, whose transactions do not change. Signing nothing for an empty wallet was tried and undone:
`TestRandomKillsLoseAndRepeatNoPayment` needs its transactions to expire.

**Test.** `TestAnnouncementUsesAFundedDenom`, `TestUnfundedAnnouncementIsReplacedAfterADepositInAnotherDenom`.
