# A gateway called a saved transfer unknown after its block had expired

**Found by** a model that read the code.

**Symptom.** A transfer stayed unsettled for longer than the gateway's `--retention`. `GET /v1/transactions/ID`, `GetTransferProof`
and the explorer answered `unknown`, or 410 for an expired reference, although the gateway had its proof.

**Cause.** The index keeps such a block but hid the transfer from lookups, because its credit may have expired.

**Fix.** These lookups and watches find the transfer. It is `saved` if the light clients' heights in the first retained blocks rule
out a delivery and a refund in the pruned ones, as after a relayer outage. Otherwise a lookup gives 503 while the batch's commitment
exists, and then the settlement, or 410 if that is lost. The explorer says `undetermined`. The Go SDK,
which reported pruned history, asks a gateway that has not searched the whole window for that proof.

**Test.** `testResubmissionOfAPinnedTransfer` in `TestGatewayOnRealValidators`.

**Limit.** [Some transfers](pinned-transfer-has-no-state.md) get that 503 although they are `saved`.
