# After a return to release 0.4.0, a current signing state counted as a copy

- **Found by:** an independent tester (a model), in [the binding of the signing state](restored-copy-signs-twice.md), before its release.
- **How it showed:** Validators crashed, ran release 0.4.0, and were upgraded again. The ledger then waited for an override.
- **Cause:** Release 0.4.0 replaces the file at each start, and keeps the binding, which it does not know.
- **Fix:** Each record says whether its writer maintains the binding. A later record of another release voids it.
- **Test:** `TestOnlyACopyOfAFileInUseWaitsForItsFence`.
- **Remainder:** If release 0.4.0 signs nothing in between, the file still counts as a copy, and needs the runbook's override if the ledger cannot continue without it.
