# The cold sweep took the fees that pending withdrawals needed

**Found by.** An independent tester (a model).

**Symptom.** With `max_hot_amounts` 0, the wallet kept 50,000 for a withdrawal of 50,000, which then lacked its fee.

**Cause.** The retained sum had only the amounts.

**Fix.** The wallet also keeps the highest fees that the pending withdrawals of both ledgers can cost.

**Test.** `TestOnDevnet/the_excess_reaches_the_cold_address_once` of package `sweeps`.

**Cost.** The hot wallet keeps up to 16 payment fees more per pending withdrawal, with the default `max_fee_multiple`.
