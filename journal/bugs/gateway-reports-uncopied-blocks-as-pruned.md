# Blocks that a gateway had not copied yet were recorded as pruned

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model), as a lead. It reproduced on the real programs.

**Symptom.** A new gateway started while the only validator with old blocks was down. A new exchange database that listed only this gateway never credited
a deposit in those blocks, although the gateway copied them later.

**Cause.** A gateway answers `unavailable` during a copy, but `out_of_range` once most upstream endpoints lack the block, even if another has failed. `FindGap` took that as final.

**Fix.** That `out_of_range` has the header `Proofrelay-Upstream-Failed`, and the Go SDK then reports `ErrArchiveUnavailable`. The blocks stay pending in the exchange, and a
chained gateway's copy stays incomplete. `unavailable` was not used, because clients could then no longer find the start of the gateway's history.

**Test.** `TestBlocksOfAFailedUpstreamAreNoGapForAClient`.

**Cost.** If a gateway with missing heights starts while an upstream endpoint is down, Go clients wait instead of reporting those heights as pruned, until that endpoint answers or
leaves the gateway's network file. An independent tester (a model) measured two cases while an upstream validator was dead: `statement` without `--from` exits with
code 4 instead of 10, and `payout` with an old `--first-height` waits. Gateways of 0.2.0 send no header. REST and the lookups of transactions [do not use it](clients-ignore-failed-upstream.md).
