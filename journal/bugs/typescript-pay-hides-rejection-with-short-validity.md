# With a validity of one block, TypeScript's `pay` never reported a rejection

**Found by** an independent tester (a model).

**Symptom.** `pay` of more than the balance, with `validityMs` of one block interval, signed 11 transactions in 40 s. It ended only by its signal, and stayed ready to pay once funds arrived.

**Cause.** After a rejection it waits for one more block, in which a pooled transaction may use the ID. If its own had expired by then, the expiry replaced the rejection, and `pay` signed again.

**Fix.** `pay` and `cancelPayment` keep the rejection, as in Go. `submitAndWait` still prefers `not_included`, which is final for its bytes.

**Test.** "a rejection ends a payment although its transaction expires before the next lookup" in `sdk/typescript/test/version3.test.ts`.

**Cost.** None.
