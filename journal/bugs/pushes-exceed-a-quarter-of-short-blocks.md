# A block's pushes could take over a quarter of the block interval

**Found by** a model that compared the documents with those of release 0.2.0.

**Symptom.** 0.2.0 promised that bound. With block intervals under 2 s, thousands of pushes took longer: half a second.

**Cause.** The [pacer](../path-congestion.md) of e75d40e ignored the schedule. That commit also dropped the heartbeat from the manual, but not from the code.

**Fix.** Without congestion, the pacer releases the rest at a quarter of the longer interval. Default intervals are unaffected.

**Test.** Commit 690a2f64 redesigned the pacer, and removed the test of this bound.
