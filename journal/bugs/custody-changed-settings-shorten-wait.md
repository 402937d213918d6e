# A lower validity shortened the wait for forgotten transactions

**Found by.** A reviewer (a model), by reading.

**Symptom.** After a start with a lower `withdrawals.validity`, or with other paying ledgers, a new database could accept withdrawals while a forgotten transaction was still valid. The daily limit could be exceeded, or an ID paid from both ledgers.

**Cause.** The wait came from the replica's own settings.

**Fix.** A [term](../custody-two-primaries.md) records its holder's validity on the ledger, and the next holder waits for that. The claim on the home ledger keeps an ID to one ledger without any wait.

**Test.** `TestService/a_lower_validity_does_not_shorten_the_wait` and `TestService/an_ID_pays_once_on_two_primaries`.

**Cost.** That of terms and claims.
