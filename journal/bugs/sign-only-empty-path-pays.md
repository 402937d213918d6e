# `--sign-only ""` paid

- **Found by:** an independent tester (a model).
- **How it showed:** With an unset shell variable, each run of the signing step submitted a new payment.
- **Cause:** An empty value was taken for an absent flag.
- **Fix:** `refuseEmptyFlags` makes an empty `--sign-only`, `--sequence`, `--proof`, `--store` or `--output` a usage error. An empty `--memo`, `--fee` or `--cursor` keeps its meaning, on which scripts may rely.
- **Test:** `internal/cli/testdata/payment_exit_codes.txtar`.
