# An edited row was paid beside its unannounced pending payment

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** A model that reviewed the code and the journal.

**Symptom.** Two versions of a row both executed: after a withheld payment and a lost or restored store on protocol version 2, with two concurrent
stores on version 2, and after a withheld payment of release 0.2.0 on version 3.

**Cause.** Neither version 2 nor release 0.2.0 had [announcements](../payout-announcements.md).

**Fix.**

- Rounds are announced on every version. An account sequence is not needed: a store submits only if the blocks show its announcement before any other store's.
- On a ledger that began before version 3, a store that is new, or has imported a new record, waits once until earlier transactions have expired.
- Until version 3 is active, 0.2.0 may still be in use, so every run signs only from the next window on. With `IsMemoID` that is any window, so five minutes.
- On every ledger, an import of new records causes the wait. So does a listed row that was paid without an announcement, until that transaction's expiry.

A payment from just before the activation was not repeated, because signing pauses until the next window after it.

**Test.** `TestVersion2LedgerDoesNotRepeatAWithheldPaymentOfAChangedRow`, `TestConcurrentStoresPayOneVersionOfARowOnVersion2`,
`TestUpgradedLedgerDoesNotRepeatAnUnannouncedPaymentOfAChangedRow`, `TestNewLedgerWaitsAfterEvidenceOfRelease020`, `TestShorterWindowDoesNotRepeatAPendingPayment`.
`TestRoundOfVersion2IsAwaitedAfterTheActivationOfVersion3` also passes without the fix.

**Cost.** Those waits, and one fee and one block per round on version 2 too. There, two stores that collide both pay that fee and wait for the next window.
No restart of the exchange on version 2 can skip its wait. Its database equals a backup that was restored after 0.2.0 had run, and 0.2.0 can sign
in a downtime of any length (`TestShorterWindowDoesNotRepeatAPendingPayment`, "restored before release 0.2.0 ran").

**Still open.** Release 0.2.0 has signed, no payment of that round has executed, and no new record of it is imported. The blocks and the store are then the same as if it
had never run, so no payer can treat the two cases differently (`TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated`).

| Case | Why it remains |
|---|---|
| 0.2.0 runs concurrently | No payer can prevent it. 0.2.0 can sign after any wait, and ignores announcements. |
| `payout` on version 3, after the store's first run, or on a ledger that began with version 3 | Only a wait in every run covers it. That was built and undone: see below. |
| The exchange on version 3, after its database's first start, or on a ledger that began with version 3 | Only a pause of five minutes at each start covers it, because 0.2.0 may have used any `-validity`. It was not added (`TestKnownBugMemoIDPayerRepeatsAnUnannouncedPayment`). |
| The exchange on version 3, with a restored backup that has only version 1 transactions open, after 0.2.0 ran with a longer `-validity` | That backup equals the database of a direct upgrade from 0.1.0. Only a pause of five minutes in each such upgrade covers it, which exceeds the limit of `TestOperatorsUpgradeWithTransfersInFlight`. Not run. |

A ledger that executes one transaction per sender and nonce would cover these, except for a denom that is edited to one of the other ledger. It changes the replay set and the checkpoints, and was not built.

**Failed attempt: a wait in every run.** Each run waited for the next signing window on both ledgers, first on every network, then only on one that began
before version 3 or with a store that had imported a record. That covered the second row above. A run of one send took 121 s instead of 1 s, and a shorter
`--wait-timeout` ended it unpaid. An independent tester (a model) then measured five new bugs in the first form:

| With the wait | Without it |
|---|---|
| Two runs with separate stores, started 30 s apart, paid one `id` on both ledgers. With shifted windows, the second paid 92 s after the first. | The second run is refused. |
| A loop of runs on one ledger kept the key's run on the other from paying for 380 s. | It pays within about 10 s. |
| A rerun whose rows had all executed waited for the other ledger, without end while that was halted. | It reports them as paid at once. |
| With a retention of 40 s, the cache of the other ledger fell behind during the wait, and the next run exited with code 8. | The next run pays. |
| 8,000 new ids were compared with 8,000 payments 16 times, in 245 s of CPU time. | Once, in 18 s. |

The wait makes concurrent runs sign at the same moment, and that double payment needs no old release. The old bug was not worse, so the wait was undone.
The remaining waits had the same faults: see [the double payment](payout-signs-after-stale-search.md).
