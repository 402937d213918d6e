# An audit test failed when its gateway was behind

**Found by** a developer (a model).

**Symptom.** `TestRangeSelectsTheBlocksThatAGatewayServes` failed once on a busy machine, in its first case. The failed assertion was not kept.

**Cause.** Inferred: the test's transfers can finish through validators, and the audit then read a gateway that lacked the first or last blocks. With the gateway paused during the transfers, that case failed in 2 of 5 runs.

**Fix.** The test waits until the gateway has all blocks. Its assertions are unchanged.

**Test.** The same test.
