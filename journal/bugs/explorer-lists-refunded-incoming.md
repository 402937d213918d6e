# The explorer listed some refunded transfers for their receiver

**Found by** an independent tester (a model).

**Symptom.** A refunded transfer was on its receiver's page only while another packet of its batch was unsettled. The manual said
that none was.

**Cause.** The page read unsettled batches, and excluded only credited packets.

**Fix.** Users had asked for every refunded transfer, and the [table of uncredited transfers](../uncredited-transfers.md) lists each
with the state `refunded`. The finder's script expects none, so a test of the new rule replaces it.

**Test.** `TestReceiverSeesARefundBesideAnUnsettledPacketOfItsBatch` and
`TestReceiverPagesThroughCreditedRefundedAndWaitingTransfersInOrder` in `internal/explorer`.
