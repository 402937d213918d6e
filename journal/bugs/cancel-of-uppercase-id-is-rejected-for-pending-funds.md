# The cancel of an uppercase ID was rejected for the funds of its payment

**Found by** an independent tester (a model), in the first version of [one-text-one-payment.md](../one-text-one-payment.md).

**Symptom.** With `send all --id INV-7` pending, `cancel` exited with 3 and `insufficient_funds`, although it had replaced the payment. Both SDKs did the same.

**Cause.** The cancels of both spellings are submitted together, and the pool lets only the replacing one use the payment's funds. The other's rejection counted as final.

**Fix.** While one of the two is accepted, the other is signed again after the next block.

**Test.** `TestCancelThatLackedFundsIsRepeatedAfterTheOtherSpellings`, and `sdk/typescript/test/payments.test.ts`.

**Cost.** Such a cancel takes two blocks.
