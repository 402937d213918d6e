# A Go wait reported pruned history for a timed-out transfer in flight

**Found by** an independent tester (a model).

**Symptom.** A transfer timed out during a relayer outage longer than every endpoint's retention. `submit --wait` exited with code 8
and `undetermined`, and a relayer then refunded the transfer.

**Cause.** Without the blocks after its inclusion, a refundable transfer may have been refunded, so its status is `undetermined`.
The wait ended on that, although the batch's commitment showed that a settlement was still to come.

**Fix.** The wait continues while that commitment exists, [as in TypeScript](typescript-wait-abandons-pending-transfer.md).

**Test.** `TestWaitOutlastsPruningUntilTheBatchIsSettled`.

**Cost.** If the refund is pruned while another packet of its batch is unsettled, the wait lasts until that one is settled.
