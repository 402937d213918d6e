# `payout` named the first row's pruned block for every row

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** With a lost store and pruned blocks, the failure of row 2 had the height and the payment ID of row 1.

**Cause.** The lookup of a list returned only its first error.

**Fix.** The evidence of each text has its own error.

**Test.** `TestEachPrunedRowNamesItsOwnPaymentID`.

**Cost.** None.
