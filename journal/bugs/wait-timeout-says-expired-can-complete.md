# `--wait-timeout` said that an expired transaction can still complete

**Found by** an independent tester (a model).

**Symptom.** While a validator was down, the wait for an expired transaction of a pruned window continued. The timeout's error said
"the transaction can still complete".

**Cause.** The wait rightly continues, since the stopped validator may retain the window. The error's text was fixed, whatever the state.

**Fix.** The error only says that the timeout does not show a failure. The printed status names the validator to restore or remove.

**Test.** `payment_exit_codes.txtar`.
