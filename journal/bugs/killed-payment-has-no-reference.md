# A killed `transfer --json` had printed no reference

- **Found by:** a model that read the caveats in the customer guide.
- **How it showed:** Nothing identified the payment, so its outcome could not be asked for.
- **Cause:** The reference was a progress line, which `--json` suppresses, and was printed only with `--wait`.
- **Fix:** It goes to standard error before every first submission. If that write fails, nothing is submitted. A second line on standard output would have broken `jq -r .id`.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
- **Cost and limits:** With `--json`, an error is the last line of standard error, and no longer the only one.
