# A TypeScript wait never ended once the gateways had removed its block

**Found by.** An independent tester (a model).

**Symptom.** With a `--retention` below the validators', a resumed `submitAndWait` of a paid transfer had no result. `getStatus` and REST
answered `unknown`.

**Cause.** A gateway asks its upstreams about an expired transaction that it has not indexed, and ignored the answer that a block executed it.

**Fix.** If a quorum of them names the same block, and the gateway lacks it, it answers `out_of_range` (REST: 410), or `unavailable` while it
copies the window. The TypeScript client then asks the validators, or throws `HistoryPrunedError` if it has none.

**Test.** `TestTransactionThatOnlyValidatorsRetainIsOutOfRange`, `TestTransactionThatOnlyAnUpstreamGatewayRetainsIsOutOfRange`.

**Limit.** For a bare ID, and before the expiry, a gateway asks no upstream. Its `unknown` then covers only its `searched_ranges`.
