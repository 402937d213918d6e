# A default audit skips blocks that an endpoint serves

**Found by** simulation seed 137, in the [final recorded check](../final-recorded-check-of-release-0.4.0.md).

**Symptom.** The audit of Kestrel began at height 18, reported `history_pruned`, and counted 3,265 of 3,267 packets. No block was lost.

**Cause.** Among blocks from before protocol version 4, the default start was the lowest height that an endpoint quorum claims. The client listed four
validators and no gateway. Two had pruned, and one had lost its disk and had so far fetched only the blocks from 17 on. The fourth had every block, but
one validator is no quorum.

**Fix.** The audit starts at the oldest block that anyone serves. If it then cannot read a block below the quorum's height, it starts again after that
gap. So one endpoint that serves a few old blocks, or fails midway, cannot fail the audit. After 16 gaps it takes the quorum's height, which bounds the
restarts that a hostile endpoint can cause.

**Cost.** Each gap repeats the audit up to that point. The search waits up to 5 s for each probe that no endpoint answers. A network that began with
version 4 makes no further request.

**Test.** `TestDefaultAuditChecksOldBlocksThatOneEndpointServes` in `client`.
