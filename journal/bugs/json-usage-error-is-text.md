# A usage error before `--json` was text

- **Found by:** an independent tester (a model).
- **How it showed:** `submit FILE --wait-timeout 30 --json` printed two lines of text.
- **Cause:** The parser stops at the first invalid flag.
- **Fix:** After a syntax error, `hasJSONFlag` searches the arguments.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
