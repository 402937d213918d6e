# A displaced forged header is not found

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A light client accepts a forged header, and then 256 genuine ones, while no honest relayer runs. A later relayer does not freeze it.

**Cause.** A relayer [searches the history](relay-streams.md#a-fork-that-nobody-watched) only after a retained root or a receipt shows a conflict.

**Open.** No fix was built. A search at every start costs 300,000 requests for a week of Kestrel, and still misses pruned blocks.

**Test.** `TestKnownBugDisplacedForgedHeaderIsNotFound`.
