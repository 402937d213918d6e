# A statement by time waited for an archive that it did not need

**Found by** an independent tester (a model), in the unreleased [search for wrong clocks](corrected-clocks-freeze-block-times.md#clocks-that-stayed-wrong-for-a-while).

**Symptom.** With pruning validators and a paused gateway, a statement of the last seconds took 90 s instead of 3 s.

**Cause.** The search samples headers back to the genesis. A pruned one waited for every timeout of the silent archive, although the search then continues without it.

**Fix.** Each sample has 5 s. The first that fails ends the search on its side, as before.

**Test.** `TestTimeBoundDoesNotWaitForASilentArchiveOfOlderBlocks`.

**Cost.** A silent archive still delays each bound by 5 s: the tester's script took 15 s, against 2 s for release 0.4.0 (one run, on a busy machine). A sample that takes longer is no evidence of wrong clocks.
