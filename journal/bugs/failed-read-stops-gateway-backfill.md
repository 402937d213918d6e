# A reader could make a gateway exit during its backfill

**Found by** a developer (a model), while repeating tests.

**Symptom.** A new gateway exited with "index height 155: height 158 is pruned", about once in ten runs of a test under the race
detector on a busy machine.

**Cause.** `BlockCache` gave the result of one load to every concurrent caller. A reader began to load a block that was not stored
yet. The backfill then stored it, read it for a settlement, and got the reader's "pruned", which is fatal there. A client could
get the same wrong answer.

**Fix.** A caller that joined a failed load repeats it.

**Test.** `TestFailedLoadIsNotTheAnswerOfALaterCaller` in `internal/eventlog`.
`TestRestartOnAPrunedNetworkKeepsHistoryAndReportsTheGap`, which showed it, then passed 24 of 24 runs.
