# Withdrawals behind a hanging signer had no waiting reason

**Found by.** An independent tester (a model).

**Symptom.** A third of the pending withdrawals showed no fault after 18 s.

**Cause.** A reason was set only when the signer's timeout had ended a request.

**Fix.** While a submission takes longer than 3 s, its withdrawals and the queued ones say so.

**Test.** `TestService/a_hanging_signer_gives_each_withdrawal_a_reason`.

**Cost.** None.
