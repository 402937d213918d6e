# Both SDKs paid again a row that `payout` had paid

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** `payout` paid `Order-8`. Go's `Pay` and TypeScript's `pay` paid that text again.

**Cause.** The SDKs knew only the exact spelling.

**Fix.** Both look up both spellings, and follow a claim. A payment of the normalized spelling without a claim is a conflict, because it may belong to another text. See [one-text-one-payment.md](../one-text-one-payment.md).

**Test.** `TestEachPairOfProgramsPaysOneTextOnce`.

**Cost.** One lookup before the payment of an ID that is not normalized, and a second fee for its cancel. Programs with IDs that differ only in case need `ExactID`.
