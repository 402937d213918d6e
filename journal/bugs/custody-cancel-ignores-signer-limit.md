# Dust of a token that the signer refuses blocked every cancellation

**Found by.** An independent tester (a model).

**Symptom.** With `--limit uusd=...` and 100 ukes in the hot wallet, the cancellation of an unknown ID stayed `pending` for ever.

**Cause.** Each attempt took the first denom that covered the fee.

**Fix.** Each attempt continues with the denom after the previous attempt's. Denoms with a configured limit come first.

**Test.** `TestService/a_cancellation_finds_a_denom_that_the_signer_accepts`.

**Cost.** Each refused denom delays the cancellation by one retry.
