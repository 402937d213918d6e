# `payout` and `send --id` paid one ID twice while the first payment was pending

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** The row `INV-7` was pending, and `send --id INV-7` was to speed it up. Both exited with 0, and the payee had both payments. The other order did the same.

**Cause.** The two signed different payment IDs, and each guarded the other's only by a lookup, which sees no pending transaction.

**Fix.** `payout` first claims the exact spelling, and other programs follow that claim. See [one-text-one-payment.md](../one-text-one-payment.md).

**Test.** `TestEachPairOfProgramsPaysOneTextOnce`.

**Cost.** One block and one fee for a row whose ID is not normalized.
