# A cancel with an account sequence lost to a payment of its ID without one

- **Found by:** an independent tester (a model), on the real programs.
- **How it showed:** Two payments of one ID reached two validators, one of them with an account sequence. The cancel of that one lost in 9 and 11 of 16 cases.
- **Cause:** A pool that had reserved the other payment took the cancel for a mere race, because their sequences differed, and recorded no replacement.
- **Fix:** A cancel and a payment of one ID are always rivals. The tester's script then lost none of 16.
- **Test:** `TestReplacementExecutesInsteadOfItsPayment`.
- **Cost:** If such a cancel cannot execute, the builder tries a copy of it in vain. That was not timed.
