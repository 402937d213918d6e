# `statement --to TIME` before the upgrade from version 1 had no rows

**Found by** an independent tester (a model).

**Symptom.** The same block gave a deposit by height, and nothing by time.

**Cause.** The open start moved to the activation height before the end time was resolved.

**Fix.** `Statement.resolveRange` resolves the end first.

**Test.** `TestStatementByTimeBeforeTheUpgradeHasItsRows` in `client`.
