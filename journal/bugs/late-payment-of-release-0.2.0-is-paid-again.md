# A late payment of release 0.2.0 was paid again

**Found by** an earlier review (a model), and listed as a known issue of release 0.4.0.

**Symptom.** A row that release 0.2.0 paid after the ledger accepted payment IDs was paid again.

**Cause.** The search ended at that height.

**Fix.** For a key that has paid before that height, the search continues to the tip, and each store reads a block once. A quorum of gateway operators lets it skip blocks without a row of the key. Limiting it to such keys spares every other wallet the download.
It misses a key whose first payment ever is such a late one, which `TestKnownBugLatePaymentOfANewKeyIsRepeated` shows. Nothing can stop 0.2.0 from repeating a payment that has a payment ID.

**Test.** `TestLatePaymentOfRelease020IsNotRepeated`.

**Cost.** With fewer than two gateway operators, each run of such a key downloads every block of both ledgers since its previous run. That was not measured at scale.
If nobody serves some of those blocks, a run with an unpaid row needs `--first-height`, even with its store.
