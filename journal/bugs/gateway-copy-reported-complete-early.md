# A gateway reported its copy as complete too early

**Found by** an independent tester (a model).

**Symptom.** A new gateway followed an old one whose history had a gap. `proofrelay_gateway_backfill_blocks` was 0 while the range
below the gap was still being copied, and those heights were "pruned". An operator who retired the old gateway then lost them.

**Cause.** At the first pruned height, the backfill marked every lower height as unavailable, before it asked which ranges the
upstream has. Nothing removed that mark. The metric was also 0 before the first block, after a failed range listing, during the
copy that a retry started, and for blocks that the network file's validator set cannot verify.

**Fix.** `copyGap` marks a height only once the upstream gateways have listed their ranges and none has it. A retry that finds a block
makes the gap pending again. An unverifiable block of an upstream gateway stays pending, and the log says why. The metric is NaN
until the tip is known.

**Test.** `TestBackfillBlocksIsZeroOnlyWhenEveryUpstreamRangeIsCopied` in `internal/gateway`.
