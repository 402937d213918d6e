# A gateway's copy counted as complete after an archive validator's temporary refusal

**Found by** an independent tester (a model), by reading.

**Symptom.** `proofrelay_gateway_backfill_blocks` was 0 for up to a minute without the blocks that only that validator had.

**Cause.** [The earlier fix](gateway-copy-takes-refusal-for-pruning.md) covered only upstream gateways.

**Fix.** A failed validator keeps the copy of a block or a settled batch incomplete too, unless every validator has reported it as pruned before.

**Test.** `TestRefusedBlockDownloadsOfAValidatorKeepTheCopyIncomplete`.

**Cost.** If a gateway with missing heights starts while a validator is down, the metric counts them until that one answers, and
`ProofrelayGatewayBackfillStuck` can fire. Each pass then sends one request per gap and validator.
