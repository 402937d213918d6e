# Honest endpoints at different heights remove a rejection's field

**Found by** an independent tester (a model), with a gateway that follows two honest gateways.

**Symptom.** A `timeout_passed` rejection had no `field` or `value` whenever it coincided with a new block.

**Cause.** The two reasons named different heights, and the fallback of the gateway and both SDKs kept only the code.

**Fix.** A rejection needs a quorum for its code and field together, and keeps a value that a quorum gave. Without such a quorum
the result is retryable, so no rejection lacks a field that its endpoints gave.

**Test.** `TestRejectionKeepsTheFieldAndValueOfAQuorum`, and `sdk/typescript/test/rejections.test.ts`.

**Cost.** A client submits again if the endpoints agree on the code but name different fields.
