# The wait for a long expired transaction never ended

- **Found by:** an independent tester (a model).
- **How it showed:** With two gateways that keep all blocks and validators that prune, `status FILE --wait` and `submit` polled for ever.
- **Cause:** Only validators attest non-inclusion, but the client judged by the gateways' history. A client that lists only gateways could not learn that of the validators.
- **Fix:** A gateway answers `out_of_range` if a quorum of its upstreams lacks the window, and the rest, silent ones included, are no quorum. Both SDKs count that as a claim of pruning, and end the wait on a quorum of them: Go with `ErrHistoryPruned`, TypeScript with `HistoryPrunedError`.
- **Test:** `TestNonInclusionNeedsTheWholeWindow`, `TestWaitEndsIfOnlyGatewaysRetainTheWindow`, `sdk/typescript/test/outage.test.ts`.
