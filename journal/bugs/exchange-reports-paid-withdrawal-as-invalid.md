# A paid withdrawal was reported as invalid

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** After a lost database, a request whose receiver had a trailing space was closed as a reused ID.

**Cause.** Signing parsed the address, and comparisons used its text.

**Fix.** `HasSamePayment` and the search prefix use `normalizeAddress`. The exchange compares repeated requests in the same way.

**Test.** `TestLostDatabaseFindsThePaymentOfAReceiverWithSpaces`.
