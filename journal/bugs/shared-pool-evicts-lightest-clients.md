# A gateway's shared memory pool evicted the lightest clients

**Found by** an independent tester (a model).

**Symptom.** Two addresses with 5,400 long polls on Kestrel lost none, while 586 of 2,000 single polls on Osprey were refused or
evicted.

**Cause.** The fix of [long-polls-exhaust-gateway-memory](long-polls-exhaust-gateway-memory.md) made both ledgers share a pool,
but a budget evicted only its own leases.

**Fix.** The budgets of a pool share its mutex. If only the pool is full, the leases of all of them are candidates.

**Test.** `TestFullPoolEvictsTheLeaseOfAnotherBudget` in `internal/apiserver/membudget`.
