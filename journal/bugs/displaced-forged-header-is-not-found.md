# A displaced forged header is not found

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A light client accepts a forged header, and then 256 genuine ones, while no honest relayer runs. A later relayer does not freeze it.

**Cause.** A relayer [searches the history](../relay-streams.md#a-fork-that-nobody-watched) only after a retained root or a receipt shows a conflict.

**Fix.** Every relayer also scans the retained blocks in the background, and repeats that a day later, since a faulty endpoint can hide
a header from one scan. A header whose block is pruned exists nowhere, so no relayer can build evidence from it. An accumulator of displaced roots
in the state was rejected: it would need a new format, would miss the headers of earlier versions, and is no evidence.

**Cost.** Up to five block requests a second per relayer and ledger during a scan, and one header request for each header found.
A week of Kestrel has 302,400 blocks.

**Test.** `TestDisplacedForgedHeaderWithoutAReceiptIsFound`.
