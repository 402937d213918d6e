# After an upgrade, the custody service paid an ID that a Go program of release 0.3.0 had paid

**Found by.** An independent tester (a model).

**Symptom.** A program with package `payout` of 0.3.0 paid `W-2` with default options, and `w-1` with a validity of one minute. With `earlier_payments.program = "payout"`, the service paid both again.

**Cause.** The search rebuilds an old transaction to test whether it belongs to an ID. It knew only the command's conventions, which are a lowercase ID and the default validity. The service takes an unmatched payment with equal
content for another withdrawal, so no refusal followed.

**Fix.** The search also tries the exact ID. Before it takes a payment for another withdrawal, it tries every expiry that the ledger allowed.

**Test.** `TestPaymentOfAGoProgramIsNotTakenForARepeat`.

**Cost.** One hash per possible expiry, for each unattributed old payment with the receiver, denom and amount of a new withdrawal.
