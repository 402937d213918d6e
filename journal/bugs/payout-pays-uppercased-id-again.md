# An ID with a final sigma was paid again in capitals

**Found by.** An independent tester (a model).

**Symptom.** `μισθός-17` and `ΜΙΣΘΌΣ-17` were both paid.

**Cause.** `strings.ToLower` is not case folding. `ß` and `ı` had the same fault.

**Fix.** `NormalizeID` folds case. Nonces are [unchanged](payout-pays-decomposed-id-twice-after-upgrade.md).

**Test.** `TestLetterCasesOfAnIDAreEqual`, `payout.txtar`.

**Cost.** IDs with the same capitals, such as `maß` and `mass`, are one ID. After a lost store, a spelling from which the paid one cannot be derived, such as `MASS`,
counts as a changed ID: its row is refused if it has the same receiver, denom and amount.
