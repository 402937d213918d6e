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

**Left.** A packet that version 2 has already declined still waits for its timeout.
`TestKnownBugDeclinedVersion1PacketWithAFarTimeoutEnds` shows that, and is expected to fail.

**Test.** `TestVersion1PacketWithAFarTimeoutWaitsInsteadOfBeingDeclined`.
