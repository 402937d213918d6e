# One endpoint chooses a rejection's code or text

**Found by** an independent tester (a model), by reading.

**Symptom.** Beside honest `insufficient_funds` answers, one validator made a gateway report `fee_too_low`. In both SDKs, one
endpoint chose the text.

**Cause.** The gateway counted any rejections and reported the last. The SDKs compared only codes, and the Go SDK took a
plurality.

**Fix.** A code needs a quorum, and so does a text. Honest texts can differ, so more endpoints are asked, and then a fixed text is
used. Without an agreed code, the result is retryable.

**Test.** `TestMinorityChoosesNeitherTheCodeNorTheTextOfARejection`, `TestRejectionHasOnlyTheTextOfAQuorum`, and the rejection
case of the TypeScript devnet test.

**Cost.** A rejection takes longer, and may lack its details, while endpoints are at different heights.
