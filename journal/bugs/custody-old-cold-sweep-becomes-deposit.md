# Sweeps to an earlier cold address became deposits, and used up the daily limit

**Found by.** An independent tester (a model).

**Symptom.** After a change of `cold_address` and a lost database, a sweep of 899,997 uusd got a `deposit` event with a new ID, and the day's first withdrawal was refused.

**Cause.** The scan and the daily total knew only the configured cold address.

**Fix.** Both use `deposits.IsColdMemo`, which recognizes a sweep by its receiver and its memo. The API already refused that memo for a withdrawal.

**Test.** `TestService/a_sweep_to_an_earlier_cold_address_stays_a_sweep`.

**Cost.** None.
