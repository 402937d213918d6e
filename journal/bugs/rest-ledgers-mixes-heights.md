# REST lists a height with another block's fees and pauses

**Found by** an independent tester (a model), by reading.

**Symptom.** While state queries failed, `GET /v1/ledgers` showed the previous block's denoms with the new height.

**Cause.** It read the tip and the recent parameters separately.

**Fix.** It needs parameters of at least the tip, and names their height. The remaining quota can still be that of a later block.

**Test.** The denoms case of `TestGatewayOnRealValidators`.

**Cost.** With slow validators, the request waits up to 2 s per ledger, and then omits the denoms.
