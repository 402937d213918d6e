# Only the Go SDK's block reads told a failed upstream from pruning

**Found by** a developer (a model), by reading [the earlier fix](gateway-reports-uncopied-blocks-as-pruned.md). Tests on a devnet reproduced it.

**Symptom.** A gateway lacked blocks that only a failed upstream had. TypeScript's `followDeposits` ended instead of waiting for them. It skipped none.
REST gave 410 for such a block and for an expired transaction in it, and the Go SDK's lookup gave `ErrHistoryPruned`.

**Cause.** The TypeScript client did not read `Proofrelay-Upstream-Failed`, and CORS did not expose it. Only the answers with a block's header or events have it.

**Fix.** Partial. CORS exposes the header, and `followDeposits` treats it as an outage.

**Tests.** `a follower waits for a block that the gateway may still copy, but not for a pruned one`, and `TestPreflightAllowsTheConfiguredOrigins`.

**Cost.** The follower waits until that upstream answers or leaves the gateway's network file, even if the block turns out to be pruned.

**Open.** REST and the lookups of transactions are unchanged (`TestKnownBugLookupCallsBlocksOfAFailedUpstreamPruned`), and no fix was tried. Neither
answer allows a second payment. A plain `unavailable` would not do: `out_of_range` also starts the state proofs of a
[transfer in flight](pinned-transfer-has-no-state.md), and [one lost upstream must not block statements](one-upstream-down-blocks-statements.md).
