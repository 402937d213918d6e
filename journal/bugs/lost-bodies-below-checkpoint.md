# Lost bodies below the newest checkpoint were not fetched again

**Found by** a model that reviewed the code.

**Symptom.** A validator that had lost `bodies/` still offered those blocks for block sync. If all lost them in turn, a lagging one could not execute them.

**Cause.** Only the replay above the checkpoint [restored bodies](fetched-bodies-never-stored.md).

**Fix.** After a start, a background task reads the bodies of the other blocks that block sync serves, and fetches and stores the unreadable ones.
It retries every 30 s until they are whole or no longer served. Nothing reads older bodies.

**Test.** `TestLostBodiesBelowTheCheckpointAreFetchedAgain`.

**Cost.** Each start reads the bodies of the last 10 minutes, or back to the older checkpoint, and pauses for nine times as long as it reads.
The effect under load was not measured.
