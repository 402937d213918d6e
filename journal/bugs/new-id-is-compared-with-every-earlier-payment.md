# Each new withdrawal is compared with every payment of an earlier payout

**Found by.** A reviewer (a model), by reading.

**Symptom.** With `earlier_payments.program = "payout"`, the work of each admission grows with the number of the key's payments before protocol version 4. It was not timed on a large history.

**Cause.** An old payment shows its ID only through a nonce inside the hash of its transaction. To find an ID that was paid with other content, the search rebuilds every unattributed payment with that ID's nonce.

**Fix.** Open. No index can exist, since the nonce is not stored anywhere. Comparing only payments with equal content would be fast, but would pay an edited withdrawal again.

**Test.** `TestKnownBugNewIDIsComparedWithEveryEarlierPayment`, an expected failure.

**Cost.** None.
