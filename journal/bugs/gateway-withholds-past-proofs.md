# A gateway that was cut off refused most past proofs

**Found by** an independent tester (a model).

**Symptom.** Without its validators, `LedgerService` answered `unavailable` for indexed heights. After a restart, REST blocks and
statements failed too.

**Cause.** Every method was behind the readiness check, and a restarted gateway compared heights with a tip of 0.

**Fix.** While the gateway is not current, `service.PastProofs` serves headers, events and transactions that it has. It still
refuses the latest header and every answer of absence, so that clients move on. Until the first block, heights are compared with
the index. A statement whose end is indexed needs no current tip.

The list of validator set changes is not served, because its end is a claim about the present.

**Test.** `TestGatewayThatIsCutOffServesOnlyPastProofs` in `internal/gateway`.
