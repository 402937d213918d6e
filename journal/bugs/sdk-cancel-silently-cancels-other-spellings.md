# The cancel of one ID silently cancelled another

**Found by** an independent tester (a model), in the first version of [one-text-one-payment.md](../one-text-one-payment.md).

**Symptom.** After `CancelPayment("Ab")`, `Pay("aB")` cancelled `aB` and returned no error. Release 0.4.0 paid it.

**Cause.** A cancel of the normalized spelling counted for every text that has that spelling.

**Fix.** For a payer, such a cancel is now as ambiguous as a payment. Both SDKs return the conflict that names `ExactID`, and sign nothing. The cancel of `Ab` still uses `ab`, because only that stops a pending row of release 0.4.0 at once.

**Test.** `TestPaymentsOnDevnet`, `sdk/typescript/test/payments.test.ts` and the shared vectors.

**Cost.** An SDK gets a conflict for an uppercase ID that the custody service of 0.4.0 has cancelled. `CancelPayment` then completes that cancel.
