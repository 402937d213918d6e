# A period before a gap was "pruned" when requested by time

**Found by** an independent tester (a model).

**Symptom.** A gateway that had once been down for longer than the validators' retention answered 410 for every earlier period given
by `start_time` and `end_time`. It served the same blocks by height.

**Cause.** `resolveHeights` selected the indexed range by `last_height`, which defaults to the tip, and searched the times only there.

**Fix.** `findLastHeight` first resolves `end_time` in all indexed ranges.

`proofrelay statement` still refuses such a period. It prints balances, which it computes backward from a proof at the tip, and
nobody has the changes within the gap. The explorer's address page shows the newest range, and states its heights.

**Test.** `TestPeriodBeforeAGapIsServedByTime` in `internal/gateway/index`.
