# With a later validator set, an upgraded exchange needed every endpoint at each start

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). It was a cost of never taking a failed endpoint's blocks for pruned.

**Symptom.** A database of 0.2.0 had paid with a network file that pins a later validator set. After a restart with one validator paused, it paid nothing for 75 s.

**Cause.** Blocks that the file cannot verify stay recorded as unread. `ReadRetainedBlocks` therefore called `FindGap` at each start, which needs every endpoint.

**Fix.** The store records the result of that search with the hash of the file's validator set, and a start with the same set passes the gap. Another set searches again.
`FindGap` is unchanged. If it needed fewer answers beside an unverifiable header, one forged header could hide the verifiable blocks of a failed archive, which can pay twice.

**Test.** `TestGapBeforeALaterSetIsSearchedOnce`. It replaces an expected failure that required that weaker `FindGap`.

**Cost.** The first search still needs every endpoint. An archive that is listed later is not searched for that gap with the same set, as for pruned blocks.
