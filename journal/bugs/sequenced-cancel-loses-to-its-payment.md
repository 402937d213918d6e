# A cancel with an account sequence lost to its payment

**Found by** an independent tester (a model).

**Symptom.** A validator accepted a cancel or a speed-up with sequence 1 while sequence 0 was pooled, and the block executed the payment every time.

**Cause.** The replacement's bundle had no predecessor, so the fee order put it before sequence 0, where it was skipped.

**Fix.** The builder executes a copy of the replacement in front of every bundle with its payment ([design](../replacement-copies.md)). A predecessor in the
payment's own bundle is copied too, so that exception of the manual is gone.

**Cost.** One more small body in a block with a replacement.

**Test.** `TestReplacementExecutesInsteadOfItsPayment` and `TestRandomSubmissionsToSeveralPools` in `internal/validator/mempool`.
