# One refund ends every account's earlier statement at a gateway

**Found by** an independent tester (a model).

**Symptom.** A gateway lacked the block that saved a transfer. After that transfer's refund, every address's statement and
explorer page began after the refund, and a range across it gave 410.

**Cause.** A settlement event names no sender or amount, so without its batch nobody can tell whose balance it changed. The index
and the SDK read the batch only from the saving block. The index also treated an acknowledgement that way, which changes only its
fee receiver's balance.

**Fix.** After each jump of its tip, a gateway copies the unsettled batches of the skipped blocks from the ledger's state
with the new `GetSentBatch`, and serves them in the same way to the Go SDK and to other gateways. An answer must match the
settlement's packets root, or be that of a quorum.
[Retention keeps the saving blocks](retention-drops-refund-proofs.md) that it still needs. An acknowledgement of a missing
batch affects only its fee receiver. The SDK moves an open start past a refund whose batch no endpoint has, instead of failing.

The first attempt used `GetRelayMessages`, which has proofs, and the script still failed: once its receipt is proven, the state
keeps only a batch's declined packets, without a proof. Adding the packets to the
event would have changed its encoding, and helped only from protocol version 3 on.

**Test.** `TestCopiedBatchCompletesAStatementUntilItsBlockAddsTheTransactionID`,
`TestAcknowledgementOfAMissingBatchAffectsOnlyItsFeeReceiver`, `TestOpenStartMovesPastARefundThatNoEndpointCanExplain`,
`TestQuorumConfirmsTheDeclinedPacketsOfAPartlySettledBatch`, and the refund case of `TestGatewayOnRealValidators`.

**Cost.** Such a refund's row has no transaction ID or proof, since only the saving block has them. If other packets of its batch were
settled before the copy, it rests on a quorum, so the SDK needs two operators for it. Copies whose block never
arrives are not deleted. If a batch was refunded before a gateway ran and its block is pruned everywhere, no data says who was
refunded, so a range across that refund is still refused.
