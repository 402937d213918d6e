# A gateway that starts before the validators' upgrade never copies their unsettled batches

**Found by** an independent tester (a model).

**Symptom.** A gateway started while validators of 0.2.0 had pruned an unsettled transfer's block. After their upgrade and the
refund, other accounts' statements across the refund gave 410.

**Cause.** The gateway took a listed batch that no endpoint served for a settled one, and recorded the copy as finished.

**Fix.** Such a batch fails the attempt, after the others are copied. The gateway lists again until each batch is copied or unlisted.

**Test.** `testRefundOfAPrunedBlock` in `TestGatewayOnRealValidators`, whose upstream first answers `unimplemented`.

**Cost.** Until the upgrade, the gateway asks for those batches every 8 s. It still lacks one that is settled before its next attempt.
