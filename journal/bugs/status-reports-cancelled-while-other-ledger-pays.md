# Status reported a cancel while the other ledger had the payment pending

**Found by** an independent tester (a model), in the first version of [one-text-one-payment.md](../one-text-one-payment.md).

**Symptom.** An ID was pending on Osprey, and cancelled on Kestrel. `status --id --key` exited with 13, and the next Osprey block paid.

**Cause.** Without `--ledger`, the command took the ledger of the cancel for the paying one.

**Fix.** It exits with 10 until the other ledger has passed the longest validity since the cancel or the refunded transfer, or has no funds of the sender. The commands, `payout` and the custody service sign nothing there once they see that cancel. An SDK, whose IDs are per ledger, and a file with an account sequence can still pay later.

**Test.** `TestCancelOnOneLedgerIsFinalOnceTheOtherLedgersPaymentsHaveExpired` and `internal/cli/testdata/payment_ids.txtar`.

**Cost.** For five minutes after a cancel, a key with funds on both ledgers needs `--ledger` to get exit code 13.
