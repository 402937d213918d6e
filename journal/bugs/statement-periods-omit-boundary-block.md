# A block at a boundary was in neither of two statements

**Found by** an independent tester (a model).

**Symptom.** `--to T` and `--from T` together listed 9 of 10 deposits.

**Cause.** Gateways resolved times by the commit that each held, and those differ.

**Fix.** A block's time is the header time of its successor, which is equal everywhere (`statement.Range`).

**Test.** `TestGatewayCannotChangeAStatementsPeriod` in `client`, and `TestTimesSelectBlocksAndNeverHidePrunedOnes` in
`internal/gateway/index`.
