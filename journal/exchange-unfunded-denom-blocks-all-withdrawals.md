# A withdrawal of an unfunded denom stopped all others

**Found by.** An independent tester (a model).

**Symptom.** A funded withdrawal waited for the end of the signing window.

**Cause.** The announcement used the denom of the round's first entry, could not execute, and stayed pending until it expired.

**Fix.** `selectAnnouncementDenom` selects a funded denom.

**Test.** `TestAnnouncementUsesAFundedDenom`.

**Not fixed.** A wallet with no funds at all still signs an announcement, so a first deposit in another denom is unusable until the window ends
(`TestKnownBugEmptyWalletDelaysOtherDenoms`). Signing nothing for such a wallet was tried and undone: `TestRandomKillsLoseAndRepeatNoPayment` needs its transactions to expire.
