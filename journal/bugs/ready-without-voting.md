# A validator that could not vote stayed ready

**Found by** an independent tester (a model).

**Symptom.** With its consensus port blocked and its peer port open, a validator passed `/readyz` in 40 of 40 probes. The documented
rolling restart then halted the ledger.

**Cause.** Health used only heights, and block sync kept the local one current.

**Fix.** Once its signer is admitted, a validator is unhealthy after 3 s without consensus connections to more than two thirds of the voting
power, unless its engine has decided a recent block. Connections alone were too strict: `TestGossipRepairsAMissingLink` has validators that vote through a neighbor.
`devnet status` now shows health too, and not only whether queries are answered.

**Limit.** A validator that waits for its fence is still ready, for about three blocks.

**Test.** `TestValidatorWithoutConsensusConnectionsIsUnhealthy`.
