# REST calls a saved transfer pending after its block has expired

**Found by** an independent tester (a model).

**Symptom.** A transfer stayed unsettled for longer than the gateway's `--retention`. Posting its bytes again gave `pending`.

**Cause.** The index keeps such a block but hides the transfer from lookups, because its credit may have expired. The handler fell
through to the answer for a new transaction.

**Fix.** The handler answers with the latest known state, as it does across a gap: `saved`, with the proof. No path for an indexed
transaction ends in `pending`. `GET` [had the same cause](rest-calls-pinned-transfer-unknown.md).

**Test.** `testResubmissionOfAPinnedTransfer` in `TestGatewayOnRealValidators`.
