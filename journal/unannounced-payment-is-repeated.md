# An edited row was paid beside its unannounced pending payment

**Found by.** A model that reviewed the code and the journal.

**Symptom.** Two versions of a row both executed: after a withheld payment and a lost or restored store on protocol version 2, with two concurrent
stores on version 2, and after a withheld payment of release 0.2.0 on version 3.

**Cause.** Neither version 2 nor release 0.2.0 had [announcements](payout-announcements.md).

**Fix.**

- Rounds are announced on every version. An account sequence is not needed: a store submits only if the blocks show its announcement before any other store's.
- On a ledger that began before version 3, a store that is new, or has imported a new record, waits once until earlier transactions have expired.
- Until version 3 is active, 0.2.0 may still be in use, so every run signs only from the next window on.

A payment from just before the activation was not repeated, because signing pauses until the next window after it.

**Test.** `TestVersion2LedgerDoesNotRepeatAWithheldPaymentOfAChangedRow`, `TestConcurrentStoresPayOneVersionOfARowOnVersion2`,
`TestUpgradedLedgerDoesNotRepeatAnUnannouncedPaymentOfAChangedRow`. `TestRoundOfVersion2IsAwaitedAfterTheActivationOfVersion3` also passes without the fix.

**Cost.** Those waits, and one fee and one block per round on version 2 too. There, two stores that collide both pay that fee and wait for the next window.

**Still open.** Release 0.2.0 can sign where no wait expects it.

- Concurrently. No payer can prevent that: it reads the same blocks whether or not the other transaction exists, and 0.2.0 ignores announcements.
- On version 3, after the store's first run or on a ledger that began with version 3 (`TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated`).
  Only a wait in every run, forever, covers the former. The latter would delay the first payout of every new network by up to two minutes, and its exchange by five.
- With a longer `-validity`, after a backup that is then restored, if that backup is of this release or has only version 1 transactions open.

A ledger that executes one transaction per sender and nonce would cover all three. It changes the replay set and the checkpoints, and was not built.
