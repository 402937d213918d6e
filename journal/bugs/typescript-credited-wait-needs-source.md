# Without a gateway, a TypeScript wait until `credited` needed the source

**Found by** an independent tester (a model).

**Symptom.** The only gateway and the source's validators went down after the inclusion. A wait until `credited` did not return, although the
destination had credited the transfer. A Go wait returned.

**Cause.** `queryValidators` asked the source for a settlement first, and its `UnavailableError` skipped the destination.

**Fix.** In a wait until `credited`, a credit that the destination proves stands after that failure. Other callers still get the failure, because
`#checkSettlementRetained` would take a state without a settlement for evidence of pruning.

**Test.** "a wait until credited needs no endpoint of the source after the inclusion" in `lost-gateway.test.ts`.

**Cost.** None known. If the source's hosts are silent, each query first waits for their timeouts.
