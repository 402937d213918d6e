# `status --wait` failed at once in an outage

- **Found by:** an independent tester (a model).
- **How it showed:** It exited with code 4 and no ID for a paid transfer.
- **Cause:** The first query ran outside the wait, and its error returned before the report.
- **Fix:** `waitForLedger` repeats that query through an outage, and `status` prints the ID after every failure.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
