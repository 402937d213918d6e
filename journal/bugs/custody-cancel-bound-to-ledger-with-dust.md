# One base unit on Kestrel blocked the cancellation of unknown IDs

**Found by.** An independent tester (a model).

**Symptom.** The hot wallet had 1 uusd on Kestrel and all its funds on Osprey. A `DELETE` of a refused ID stayed `pending` with `insufficient_funds`.

**Cause.** Admission selected the first ledger with any balance, and the row kept it.

**Fix.** The service selects the ledger on which the wallet can pay the most fees, and selects again before each retry.

**Test.** `TestService/a_cancellation_finds_the_ledger_that_has_funds`.

**Cost.** None.
