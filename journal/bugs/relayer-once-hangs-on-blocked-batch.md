# `relayer --once` hangs while a version 1 batch is blocked

**Found by** an independent tester (a model).

**Symptom.** With a pause that holds such a batch, it still ran after 40 s. `status` said that the transfer waits for a relayer.

**Cause.** `newSettledCondition` exempts only batches with a proven receipt, and a `credit_blocked` one has none.

A declined version 1 batch, and a wholly declined one on version 2, hung too, since their source records no receipt.

**Fix.** `--once` reads the destination's proven receipt, and leaves a batch that no settlement would change. It also leaves one that
more than a third of the endpoints reject with `credit_blocked`, and the later batches of its ordered channel. `status` and the explorer
name the pause or limit.

**Tests.** `TestOnceLeavesBlockedVersion1BatchesUntilThePauseEnds`, `TestOnceLeavesDeclinedVersion1Batches` and
`TestStatusNamesWhatAVersion1TransferWaitsFor`.
