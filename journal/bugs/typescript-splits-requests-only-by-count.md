# The TypeScript client split submissions only by count

**Found by** an independent tester (a model), by reading.

**Symptom.** `submitTransactions` put 4,096 transactions into a request whatever their size. Those of large k-of-n accounts exceed the limit of 3 MiB, so every retry would fail. This was shown with a fake gateway only.

**Cause.** The count assumed single keys. The resubmission of sequenced transactions had the same limit.

**Fix.** Both use `splitIntoRequests`, which also limits a request to 3 MiB of base64.

**Test.** `sdk/typescript/test/bulk.test.ts`.

**Cost.** Transactions of more than 576 bytes take more requests than the limit needs.
