# With block times in the future, a chained gateway stopped serving when one of two upstreams was down

**Found by** an independent tester (a model). A regression of [the fix for future block times](corrected-clocks-freeze-block-times.md).

**Symptom.** The gateway indexed every block, yet 20 of 20 readiness checks failed. A gateway whose own clock was 90 s behind did the same.

**Cause.** A tip dated in the future was always overdue, and so needed the confirmation of two upstreams.

**Fix.** Such a tip ages from its arrival, by the monotonic clock.

**Test.** `TestTipDatedInTheFutureAgesFromItsArrival`. The finder's script passes with both triggers.

**Cost.** While block times are in the future, a gateway that its only upstream feeds with old blocks at the normal rate counts as current.
