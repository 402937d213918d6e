# A payment with unwritable output looked safe to repeat

- **Found by:** an independent tester (a model).
- **How it showed:** With standard output on a full disk, an executed `send` exited with code 1 and no ID.
- **Cause:** Each command chose its exit code without knowing whether an ID had been printed.
- **Fix:** `paymentState.classifyFailure` decides it for all commands: once bytes may be submitted, codes 1, 3 and 4 become 10 unless standard output has the ID. That includes `submit` and `status` with a damaged file or reference. A missing or unsigned file names no transaction, and keeps code 1.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
