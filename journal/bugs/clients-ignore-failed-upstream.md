# Only the Go SDK's block reads told a failed upstream from pruning

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** a developer (a model), by reading [the earlier fix](gateway-reports-uncopied-blocks-as-pruned.md). Tests on a devnet reproduced it.

**Symptom.** A gateway lacked blocks that only a failed upstream had. TypeScript's `followDeposits` ended instead of waiting for them. It skipped none.
REST gave 410 for such a block and for an expired transaction in it, and the Go SDK's lookup gave `ErrHistoryPruned`.

**Cause.** The TypeScript client did not read `Proofrelay-Upstream-Failed`, and CORS did not expose it. Only the answers with a block's header or events have it.

**First fix.** CORS exposes the header, and `followDeposits` treats it as an outage.

**Tests.** `a follower waits for a block that the gateway may still copy, but not for a pruned one`, and `TestPreflightAllowsTheConfiguredOrigins`.

**Cost.** The follower waits until that upstream answers or leaves the gateway's network file, even if the block turns out to be pruned.

## REST and lookups

**Options.** Turning every `out_of_range` into `unavailable` was rejected by reading: that code also starts the state proofs of a
[transfer in flight](pinned-transfer-has-no-state.md), and [one lost upstream must not block statements](one-upstream-down-blocks-statements.md).
The header does not cross a wallet's socket. Failing a lookup of an unknown ID was rejected too, because a new gateway would then refuse it for as long as one validator is down.

**Fix.** `CheckFinalGap` is the one test for evidence of pruning: no missing height of the range is pending, and no upstream has failed. REST's blocks and statements, lookups and
watches apply it only where they were about to say "pruned", after any state proof. A lookup that finds nothing still succeeds, and sets `may_copy_gaps`,
for which the Go SDK gives `ErrArchiveUnavailable`.

**Test.** `TestBlocksOfAFailedUpstreamAreUnavailableAndNotPruned`.

**Cost.** The gateway does not record which heights the failed upstream may have, so blocks that its own retention removed also give 503 meanwhile.
