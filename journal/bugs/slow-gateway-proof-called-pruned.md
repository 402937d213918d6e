# A timeout of a gateway's proof counted as pruning

**Found by** an independent tester (a model). A regression of [the retry for slow archives](slow-archive-stalls-payout.md).

**Symptom.** A transfer was in flight beyond every retention, and the gateway with its proof answered after 6 s. `status` exited with code 8.

**Cause.** A lookup sends that gateway two requests within one timeout. `addAttestations` ignored the timeout of the second, so the gateway seemed to have no proof.

**Fix.** That timeout is a failure of the gateway, so `status` exits with code 10 and names it.

An `internal` or `resource_exhausted` failure still counted as an answer without the blocks, which a tester (a model) noted by reading and the test confirmed. Now every failure but
`out_of_range` and `unimplemented` is the gateway's.

**Test.** `TestGatewayWhoseProofFailsHasNotPruned` in `client`.
