# A damaged `.signed` file made every `payout` of the key panic

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** With a zeroed page, the command panicked in bbolt and exited with 2.

**Cause.** The file was opened without the check that a store gets.

**Fix.** Claims have replaced the file, so no run writes it. One that release 0.4.0 has left is read through `store.OpenFile`, whose error names it.

**Test.** `TestPayoutWaitsOutWhatRelease040SignedForTheOtherLedger`.

**Cost.** Each run with an unpaid row reads all of such a file, until it is deleted.
