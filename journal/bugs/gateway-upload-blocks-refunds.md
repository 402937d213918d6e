# Useless uploads at a gateway blocked a refund

Found by an independent tester (a model).

**Symptom.** A relayer offered a `TimeoutBatch` every 110 ms, and uploaded a valid proof from before the timeout. The honest relayer got
`RETRY_AFTER` for as long as that lasted.

**Cause.** The gateway deleted a key's offer window when it forwarded an upload. It also deferred every offer while any upload of the key
awaited its answer, so overlapping uploads had the same effect without a window.

**Fix.** Nothing deletes a window. An upload without a conclusive answer defers offers only in the first 2 s of their window, and not if it
replaced another such upload. A requested upload with another proof height or other headers is forwarded beside it.

Four related faults were found by reading, and each was reproduced by its test:

| Fault | Fix | Test |
|---|---|---|
| A header with 2,048 messages made an offer that every validator refused | The gateway splits it | `TestLargestUploadIsForwarded` |
| A proof that refunds more after its channel has closed was a duplicate until the destination's next block | A requested one is forwarded again | `TestSettlementWithMoreProgressAtOneProofHeightIsForwarded` |
| Known headers before a requested one got the gateway penalized | Only the last header needs an offer | `TestKnownHeadersBeforeARequestedOneCostNoPenalty` |
| So did two concurrent uploads of one key | Requests are counted | `TestTwoRequestsCoverTwoUploadsOfOneKey` |

**Cost.** While no validator answers for over 2 s, relayers upload to the gateway again.

**Test.** `TestRepeatedEarlyTimeoutsDoNotBlockARefund`.
