# An aborted payment exited with code 2

- **Found by:** an independent tester (a model).
- **How it showed:** SIGQUIT or SIGABRT ended a paid `transfer --wait` with the code that permits signing again.
- **Cause:** The Go runtime ends every crash with status 2, which is also that of a usage error.
- **Fix:** `paymentState.markSubmitted` makes a crash raise SIGABRT. It also disables core files, which would hold the key. The first process of a container cannot kill itself, so there the fatal signals give code 130.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
- **Cost and limits:** SIGQUIT before a command has read its arguments still gives status 2. A crash of a container's first process needed [another fix](first-process-crash-exits-2.md).
