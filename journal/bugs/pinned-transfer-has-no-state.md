# A transfer in flight beyond a gateway's retention had no state, or a final error

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** the developer (a model) of [the fix for unordered transfers](rest-calls-pinned-transfer-unknown.md).

**Symptom.** An ordered transfer, and one that was declined in a pruned block, gave 503 until they were settled. A watch of either ended
with `out_of_range`, and a Go lookup by the bare ID reported pruned history.

**Cause.** The timeout of an earlier packet can refund an ordered transfer, which the light clients' heights do not rule out. Watches
skipped the check of the batch's commitment. The Go SDK ignored a gateway's `unavailable` for the transfer proof.

**Fix.** Partial. A state proof that the channel is open rules out that refund, so an ordered transfer is `saved`. So is one
that the destination's proven receipt does not credit, without the `declined` field, whose proof needs the block. A watch makes
the same checks as a lookup, outside its mutex. The Go SDK counts that gateway as unavailable.

**Tests.** `testResubmissionOfAPinnedTransfer`, `TestTransferDeclinedInAPrunedBlockIsSaved` and `TestPinnedTransferOfUnknownStateIsNeitherSavedNorPruned`.

**Cost.** Up to three state proofs for such a lookup or watch, which concurrent requests share.

**Open.** A transfer that was credited in a pruned block gives 503 until its settlement
(`TestKnownBugTransferCreditedInAPrunedBlockHasNoState`). The receipt shows that credit too, but the state `credited` carries a transfer
proof, which needs the block, and the gateway keeps only the source's blocks for unsettled transfers. The 503 also stays for an ordered
transfer of protocol version 1, and for one whose timeout the source had verified in a pruned block.
