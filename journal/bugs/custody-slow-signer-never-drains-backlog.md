# Behind a slow signer, a backlog was signed again forever

**Found by.** An independent tester (a model).

**Symptom.** With 20 signatures a second and 700 withdrawals, at most 74 were paid after 2,500 signatures. `payout` has the same loop.

**Cause.** The payment loop built up to 2,048 transactions with one expiry, and submitted none before the last was signed. They had then expired.

**Fix.** An external signer gets eight transactions first, and then as many as it signs in a second. Each such request is built just before it is signed, and submitted at once.

**Test.** The case "a slow signer's first transactions are submitted before it signs the rest" in `client/pay_devnet_test.go`.

**Cost.** More and smaller submissions behind an external signer.
