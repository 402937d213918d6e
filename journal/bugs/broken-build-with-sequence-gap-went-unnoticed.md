# The broken build `sequence_gap` produced no violation in one run

**Found by** the full CI.

**Cause.** That build removed only the ledger's check. The mempool rejects gaps too, so one reached a block only if a pooled predecessor was skipped
there. An earlier run had 7 violations, and this one none. The product was not at fault.

**Fix.** The build also removes the mempool's check, which gives hundreds of violations per run. It no longer shows that the checker finds a gap behind an intact mempool.
`TestSingleKeyExecutesEachSequenceOnceAndInOrder` covers the ledger's check alone.

**Test.** `TestCheckerFailsOnBrokenBuilds/sequence_gap` in `test/promisecheck`.
