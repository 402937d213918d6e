# Another customer's burst made a cheaper cancel lose, although nothing was refused

**Found by** an independent tester (a model). [The copies of replacements](../replacement-copies.md) caused it; release 0.4.0 lost none of 8 cancels.

**Symptom.** 15,000 payments, 0.3 s before the slot, made 8 of 8 payments execute instead of cancels with a lower fee class. All of them were accepted.

**Cause.** Such a cancel may lose while the ledger refuses transactions for its rate. The proposer took a bucket that was less than half full at that instant for such a refusal.

**Fix.** The bucket must be empty, or have stayed below half for a second. The proposer's own refusals would not do, because clients may use only other validators. Nor would an empty bucket alone, because it sees their bundles late.

**Test.** `TestCheaperCancelLosesOnlyToALastingUseOfTheWholeRate` in `internal/validator/mempool`.

**Cost.** In the first second of a congestion, a cheap cancel can still void a payment with a high fee. A load that stays at the whole rate for a second after a burst counts as a refusal, even if no request met one.
