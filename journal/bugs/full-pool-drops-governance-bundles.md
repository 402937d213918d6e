# A full pool dropped a peer's governance operation

**Found by** an independent tester (a model), by reading.

**Symptom.** It was a lead from reading, which a unit test confirmed. The operation then waited until the pool had room, or its own validator proposed.

**Cause.** The limit on peers' bundles applied before a bundle was parsed.

**Fix.** A bundle of one governance operation is exempt from it. The peer's other quotas still apply.

**Cost.** None was measured.

**Test.** `TestFullPoolAcceptsTheGovernanceBundleOfAPeer` in `internal/validator/mempool`.
