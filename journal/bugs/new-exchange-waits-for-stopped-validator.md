# A new exchange database waited for a stopped validator

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by** an independent tester (a model).

**Symptom.** On a pruned network with one validator down, it credited nothing. If the outage outlasted the retention, it missed
deposits for good.

**Cause.** Since the fix of [archive-outage-reported-as-pruned](archive-outage-reported-as-pruned.md), its search for the oldest
block needed an answer from every endpoint.

**Fix.** That search takes a block as pruned if most gateways and most validators say so. It still waits for a single gateway, and
logs and stores where it started.

**Test.** `TestNewDatabaseDoesNotWaitForAStoppedValidator` in `examples/exchange`.
