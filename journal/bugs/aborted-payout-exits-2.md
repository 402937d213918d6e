# An aborted payout had an exit code that permits signing again

**Found by.** An independent tester (a model).

**Symptom.** SIGABRT with a saved row gave exit code 2, and a full standard output gave 1 with no ID.

**Cause.** The command never called `markSubmitted`.

**Fix.** `runPayout` calls it before its first round, since [payout-timeout-exit-code-invites-second-payment.md](payout-timeout-exit-code-invites-second-payment.md).

**Test.** `payout.txtar` requires exit code 10 from a run that pays a row and cannot print it.
