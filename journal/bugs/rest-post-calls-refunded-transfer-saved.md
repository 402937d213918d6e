# `POST /v1/transactions` called a refunded or credited transfer `saved`

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** A gateway had indexed a transfer, but lacked the block of its outcome. Posting the bytes again gave `saved`, while `GET`
gave 410 or 503.

**Cause.** The handler dropped the lookup's error, because an error status would pass for a rejection.

**Fix.** The answer is still 202 with the proof of inclusion, but its state is `undetermined`, as in the command line and the Go SDK.

**Test.** `TestPinnedTransferOfUnknownStateIsNeitherSavedNorPruned`.

**Cost.** REST has one more state, in this answer only.
