# `payout` repeated its quadratic comparison throughout a wait

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model).

**Symptom.** A waiting run compared 8,000 new ids with 8,000 payments of the other ledger 16 times, in 245 s of CPU time.

**Cause.** The wait calls `CheckUnusedIDs` after each block, and each call started over.

**Fix.** A `Payer` remembers the IDs that it last found unused, until it stores another payment. A new payment still repeats the whole comparison.

**Test.** `TestCheckUnusedIDsComparesAgainOnlyAfterANewPayment`.

**Cost.** A copy of the list of IDs.
