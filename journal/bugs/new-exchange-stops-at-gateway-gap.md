# A new exchange database stops at an old gap of a gateway

**Found by** an independent tester (a model).

**Symptom.** The only gateway has the first blocks, a gap, and the recent ones. A new database starts at block 1, and exits at the gap on every run. Release 0.2.0 does the same.

**Cause.** The example assumed a history without gaps after the result of `FindOldestHeight`.

**Fix.** The database stores the height at which it began. Below that height it skips blocks that every endpoint has pruned, with a warning, and `-report` lists them as `gaps`.
`FindGap` finds a gap's end. It tries the ranges that the endpoints list, since a bisection can miss one between two gaps.
A start after the last gap would have been simpler, but loses the deposits before it.

**Test.** `TestNewDatabaseReadsEveryRangeOfAHistoryWithGaps`. The tester's case passes.

**Cost.** A database of an earlier release has no such height, so it still stops at a gap.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
