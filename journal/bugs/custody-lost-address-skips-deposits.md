# A lost deposit address silently skipped its deposits

**Found by.** A reviewer (a model), by reading.

**Symptom.** After a lost database, a registration without `start_height` began at the next block, so the deposits in between never got an event.

**Cause.** The service could not tell a new address from a lost one. Neither could the ledger, because a sweep left no trace in its state.

**Fix.** A sweep leaves one base unit. A derived address that the database lacks starts at block 1 if it has a balance, and otherwise has had no deposit. Always starting at block 1
would scan the whole history for each new customer. Nothing can find an address that the backend never registers again, since the service cannot list the customer IDs. An address
that release 0.4.0 has emptied still needs its stored `start_height`.

**Test.** `TestOnDevnet/deposits_reach_the_hot_wallet_with_two_replicas_and_after_a_lost_database` of package `sweeps`.

**Cost.** One base unit and one balance entry per swept address and denom. A new derived address needs a balance proof, and so an answer of its ledger.
