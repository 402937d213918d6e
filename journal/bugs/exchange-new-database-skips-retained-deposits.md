# A new exchange database skipped retained deposits

**Found by.** An independent tester (a model).

**Symptom.** It started at the validators' oldest block, although the gateway had older ones.

**Cause.** `GetEarliestHeight` gives the height that a quorum retains. One endpoint suffices for proven blocks.

**Fix.** `findOldestHeight` bisects below that height with requests for blocks. Taking the lowest claimed height instead would skip the blocks of a
gateway that does not answer at that moment.

**Test.** `TestNewDatabaseStartsAtTheOldestBlockOfAnyEndpoint`.

**Cost.** If the start is below a range that no endpoint has, the exchange stops there with `ErrHistoryPruned`.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
