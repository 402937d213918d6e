# A declined version 1 packet never ended

Found by an independent tester (a model).

**Symptom.** A version 1 transfer with timeout height 2^63-1 was delivered after the upgrade, above a new inflow limit. It was
declined for good, and never became refundable.

**Cause.** Version 1 does not bound timeouts, because it declines nothing. Later versions apply pauses and limits to its batches too.

**Fix.** A delivery that would decline a packet more than 30 days before its timeout fails with `credit_blocked`. The batch stays
deliverable, and is credited once the pause or limit allows. Version 3 makes such a block invalid. In version 2 the pools and
proposers leave it out, so that released blocks stay valid.

| Rejected | Reason |
|---|---|
| Exempt version 1 batches from pauses and limits | A hostile quorum would forge such batches. |
| Refund on the proven decline | A refund needs a proven timeout. |
| Deliver the batch a second time | Clients, indexes and the audit rely on one receipt per batch. |

**Cost.** The other packets of that batch wait too, until their own timeouts. Relayers upload it in every round.

**Packets that version 2 has declined.** From version 3, the source bounds their timeout: 30 days of blocks after the destination's
activation of version 2, which every trailer has. The refund proves the receipt at or above that height. Relayers learn the height from the
listing; the Go SDK, the explorer and the audit derive it. An undelivered packet keeps its signed timeout, because a header does
not show whether the destination runs version 3, and one at version 2 could still credit it.

**Cost.** Such a packet stays locked until its source activates version 3, and needs a relayer of this release. The audit of 0.2.0 reports its refund as early.

**Tests.** `TestVersion1PacketWithAFarTimeoutWaitsInsteadOfBeingDeclined`, `TestDeclinedVersion1PacketTimesOutThirtyDaysAfterTheActivation`,
`TestRefundOfADeclinedVersion1PacketNeedsItsReceiptAndBoundedTimeout`,
`TestDeclinedVersion1TransferIsRefundableFromItsBoundedTimeoutOnVersion3` and `TestStatusNamesWhatAVersion1TransferWaitsFor`. The second replaces an expected
failure that demanded the refund at once, without any timeout.
