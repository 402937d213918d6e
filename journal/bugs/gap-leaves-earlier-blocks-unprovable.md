# An archive with a gap cannot prove its blocks before that gap

**Found by** an independent tester (a model).

**Symptom.** Validators ran with `allow_history_loss`, and a gateway was down for longer than their retention. It then had the only copy of the first blocks.
A new gateway with that one as its upstream never copied them, although release 0.3.0 did.

**Cause.** A block's path in the accumulator needs the hashes of later blocks. A node computed hashes only from the headers that it had, so those of its gap stayed zero.
The validators still had them. Parent hashes cannot cross a gap either.

**Fix.** After a pass that leaves blocks missing, a gateway copies their leaf hashes from any archive, and verifies them against its anchor. A validator does the same from its `archives`.

**Test.** `TestFilledHashesProveTheBlocksBeforeAGap` and `TestGatewayCopiesVersion4HistoryFromAMirrorByTheAccumulator`. The tester's script showed the bug in two runs of two, and passed one of one with the fix.
The validator's call has no test of its own.

**Limit.** One source had to have a whole group of 64 hashes, until [a later fix](hashes-split-between-archives.md). A node with a retention copies none below that retention.
