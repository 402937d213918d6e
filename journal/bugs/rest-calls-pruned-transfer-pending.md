# REST called a settled transfer `pending` after its block was pruned

**Found by** an independent tester (a model), from one observation.

**Symptom.** With a `--retention` shorter than a transaction's validity, `POST /v1/transactions` of a settled, pruned transfer gave
`pending`. So did `GET` and the explorer afterwards, until the transaction expired.

**Cause.** A validator accepts an executed transaction like a pooled one. The gateway told them apart only by its own index.

**Fix.** If the validity window starts below the index's latest range, `POST` and a lookup of a pending transaction ask the upstreams.
When a quorum reports it in such a block, the gateway ends its resubmission. `POST` then gives `undetermined`, and a lookup `unknown`
with the searched heights, as before the submission.

**Test.** `TestResubmittedTransferOfAPrunedBlockIsNotPending`, with validators, with one of them stopped, and with an upstream gateway.

**Cost.** One query of each upstream per such transaction and block, from the caller's quota, and at most 2 s while they are silent.
That applies during a backfill of the last 5 minutes, or with a shorter retention. Behind other gateways, a sequenced transaction's
window of up to 5 days counts.

**Limit.** `pending` stays unproven: it is also the answer if the upstreams are silent or have pruned the block too. A watch that submits,
and `pooled` of `GetTransaction`, still report the acceptance without that query, which would multiply the load of waiting wallets.

That is no wrong answer. The API defines `PENDING` as accepted by a validator and resubmitted, an acceptance as pooled or already executed,
and only `not_included` or `refunded` allows a new payment. On a devnet, such a watch reported `PENDING` until the transaction expired, and
then ended with `out_of_range`, which named the executing block. REST then gave 410. Neither reported `not_included`.
