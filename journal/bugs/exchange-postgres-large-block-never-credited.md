# One large block stopped the exchange on PostgreSQL

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** With the server 2 ms away, a block of 20,000 deposits timed out after 60 s at every start.

**Cause.** Each deposit and withdrawal cost its own round trips, and a whole transaction had one minute.

**Fix.** `store.Transaction` reads many keys or prefixes at once, and the timeout applies to a round trip of at most 1,000 statements.
A longer timeout alone would not do: loading a backlog of withdrawals would outlast their signing window in every round.

**Test.** `TestNoDepositOrWithdrawalCostsItsOwnRoundTrip`.
