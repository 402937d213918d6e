# A gateway keeps a failed non-inclusion query until the next block

**Found by** an independent tester (a model), by reading.

**Symptom.** After one query during an outage of the validators, an expired transaction stayed `unknown` for as long as the ledger
had no new block.

**Cause.** Too few attestations was a cached answer like any other.

**Fix.** That answer is shared for one second.

**Test.** `TestFailedNonInclusionIsCollectedAgainWithoutANewBlock`.

**Cost.** Such a watch asks the validators about once a second instead of once per block, within the quota of uncached queries.
