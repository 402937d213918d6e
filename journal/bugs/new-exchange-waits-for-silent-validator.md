# A new exchange database credits nothing while a validator is silent

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by** an independent tester (a model).

**Symptom.** On a network with a retention of 20 s and one paused validator, nothing was credited in 200 s. The default retention
was not measured.

**Cause.** By reading: each probe of a pruned height waits for the silent endpoint's timeout, so the height that the search finds
is pruned before it is read.

**Fix.** The search, now `Ledger.FindOldestHeight`, first asks every endpoint for its status, and leaves out those that are silent
for 5 s. They count as [stopped](new-exchange-waits-for-stopped-validator.md), so most gateways and most validators must still answer.

**Test.** `TestNewDatabaseDoesNotWaitForASilentValidator`. In one run of the tester's case, the deposit was credited after 2 s.

**Cost.** Older blocks that only a silent minority retains are not read. The database records where it started.
