# An edited row was paid beside its unannounced pending payment

**Found by.** A model that reviewed the code and the journal.

**Symptom.** Two versions of a row both executed: after a withheld payment and a lost or restored store on protocol version 2, with two concurrent
stores on version 2, and after a withheld payment of release 0.2.0 on version 3.

**Cause.** Neither version 2 nor release 0.2.0 had [announcements](payout-announcements.md).

**Fix.**

- Rounds are announced on every version. An account sequence is not needed: a store submits only if the blocks show its announcement before any other store's.
- On a ledger that began before version 3, a store that is new, or has imported a new record, waits once until earlier transactions have expired.
- Until version 3 is active, 0.2.0 may still be in use, so every run signs only from the next window on. With `IsMemoID` that is any window, so five minutes.
- 0.2.0 also pays on version 3, and neither a store nor a block shows that it has signed. So every `payout` run, and every `Payer` without `IsMemoID`, waits for
  the next window there too, on both ledgers, if the ledger began before version 3 or the store has ever imported a record. No such store can skip it, since 0.2.0 may have run since its last wait. A run makes its own ledger's checks first, so a
  refused or paid file needs no wait. Its searches share one wait, during which it keeps reading both ledgers.
- On every ledger, an import of new records causes the wait. So does a listed row that was paid without an announcement, until that transaction's expiry.

The first form of that wait also applied to a network that began with version 3. Such a network is newer than 0.2.0 and on no upgrade path from it. The wait broke
every program there whose `--wait-timeout` is under two minutes, for users who gain nothing, so it now needs an import as evidence of 0.2.0.
A payment without an announcement is no such evidence: this release's own payments look the same when `--first-height` skips their announcement
(`TestPaymentWhoseAnnouncementIsSkippedIsNoEvidenceOfRelease020`). It causes only the wait until its expiry.

A payment from just before the activation was not repeated, because signing pauses until the next window after it.

**Test.** `TestVersion2LedgerDoesNotRepeatAWithheldPaymentOfAChangedRow`, `TestConcurrentStoresPayOneVersionOfARowOnVersion2`,
`TestUpgradedLedgerDoesNotRepeatAnUnannouncedPaymentOfAChangedRow`, `TestNewLedgerWaitsAfterEvidenceOfRelease020`, `TestShorterWindowDoesNotRepeatAPendingPayment`.
`TestEachPayerOutlastsAnUnannouncedPayment`, `TestSearchesOfTheOtherLedgerShareOneWait`, `TestPayoutWaitsOnlyIfItMaySign`, `TestPayoutWaitsForAPendingPaymentOnTheOtherLedger`,
`TestPayoutDoesNotWaitOnANewNetwork`.
`TestRoundOfVersion2IsAwaitedAfterTheActivationOfVersion3` also passes without the fix.

**Cost.** With the wait, a run of one send took 121 s instead of 1 s, and a shorter `--wait-timeout` ends it unpaid.
A halted other ledger always stops such a run without `--ledger`, and delays one with it until the halt is detected. A run on the other ledger waits for its store meanwhile.
The other waits, and one fee and one block per round on version 2 too. There, two stores that collide both pay that fee and wait for the next window.
No restart of the exchange on version 2 can skip its wait. Its database equals a backup that was restored after 0.2.0 had run, and 0.2.0 can sign
in a downtime of any length (`TestShorterWindowDoesNotRepeatAPendingPayment`, "restored before release 0.2.0 ran").

**Still open.** Release 0.2.0 has signed, no payment of that round has executed, and no new record of it is imported. The blocks and the store are then the same as if it
had never run, so no payer can treat the two cases differently.

| Case | Why it remains |
|---|---|
| 0.2.0 runs concurrently | No payer can prevent it. 0.2.0 can sign after any wait, and ignores announcements (`TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated`). |
| `payout` on a network that began with version 3, with a store that has imported no record (`TestKnownBugNewLedgerRepeatsAnUnannouncedPayment`) | Only a wait in every run covers it. That breaks documented programs for all users of a new network, to protect those who run an older release on it. An import into the other ledger's store alone causes a wait only on that ledger. |
| The exchange on version 3, after its database's first start, or on a ledger that began with version 3 | Only a pause of five minutes at each start covers it, because 0.2.0 may have used any `-validity`. It was not added (`TestKnownBugMemoIDPayerRepeatsAnUnannouncedPayment`). |
| The exchange on version 3, with a restored backup that has only version 1 transactions open, after 0.2.0 ran with a longer `-validity` | That backup equals the database of a direct upgrade from 0.1.0. Only a pause of five minutes in each such upgrade covers it, which exceeds the limit of `TestOperatorsUpgradeWithTransfersInFlight`. Not run. |

A ledger that executes one transaction per sender and nonce would cover these, except for a denom that is edited to one of the other ledger. It changes the replay set and the checkpoints, and was not built.
