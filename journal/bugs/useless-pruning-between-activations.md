# A relayer uploaded a useless pruning in every round

**Found by** a developer (a model), from reading.

**Symptom.** With a declined packet, a source at version 3 and a destination at version 2, a relayer uploaded 30 prunings without
effect in 36 simulated seconds.

**Cause.** It planned a pruning to the source's `received_below`, which version 2 ignores.

**Fix.** The destination's listing has `accepts_received_below`, and the relayer plans that pruning only if it is set.

**Test.** `TestNoPruningIsUploadedThatAVersion2DestinationIgnores`.
