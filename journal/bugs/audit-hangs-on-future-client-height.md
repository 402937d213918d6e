# `audit` never ended after a light client had held a future height

**Found by** an independent tester (a model).

**Symptom.** After a forged header or a mistyped recovery height, the audit followed Kestrel's tip for ever, and blamed each
honest Kestrel block.

**Cause.** A block waited for the height of its light client, whether or not the other ledger had it. In a circular dependency,
the merger always blamed the first ledger.

**Fix.** A height that is still above the other ledger's tip after 10 s is not awaited. In a cycle, the block that is further
ahead is blamed. That is one violation, however many blocks repeat the height, and none if a recovery of a frozen client set it.

**Test.** `TestUnfinalizedClientHeightIsOneViolationOfItsLedger` and `TestMistypedRecoveryHeightIsNoViolation` in
`internal/audit`.
