# `status --id` exited with 13 for an ID that the other ledger had paid

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** An ID was paid on Osprey and cancelled on Kestrel. `status --key` reported the cancel, also without a word about Osprey while that was down.

**Cause.** The first match decided, and hid the other ledger's failure.

**Fix.** `paytext.Decide` takes both ledgers. Without an answer from one, a cancel gives code 4.

**Test.** `TestOtherLedgerAndEarlierReleasesOutrankACancel`, and the script `payment_ids.txtar`.

**Cost.** Codes 5 and 13, and the success of `cancel`, need both ledgers.
