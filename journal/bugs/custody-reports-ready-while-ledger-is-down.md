# The custody service reported ready while it refused every new withdrawal

**Found by.** An independent tester (a model).

**Symptom.** With Osprey down, each new withdrawal got status 503, but `/readyz` answered `ok` and no critical alert fired.

**Cause.** Readiness depended only on the database.

**Fix.** Each replica looks one ID up on both ledgers every second, as a new withdrawal does, and is not ready while that fails.

**Test.** `TestServiceWithFaultyEndpoints/a_replica_that_is_cut_off_gives_up_its_work`.

**Cost.** Two lookups per second and replica.
