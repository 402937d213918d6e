# TypeScript's `pay` ignored its signal while the signer had not answered

**Found by** an independent tester (a model).

**Symptom.** With a timeout of 2 s and a signer that took 20 s, `pay` ended after 20 s. An unanswered prompt of a hardware wallet blocked it forever.

**Cause.** The client awaited `Signer.sign` without the signal.

**Fix.** `signTransfer`, `signSend` and `signCancel`, and with them `pay` and `cancelPayment`, stop waiting when the signal aborts. They discard a later signature.

**Test.** "an abort ends a call whose signer never answers" in `sdk/typescript/test/version3.test.ts`.

**Cost.** None. The signer is not told, so its prompt may stay open.
