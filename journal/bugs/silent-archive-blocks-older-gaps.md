# A silent archive kept a node from reaching its older gaps

**Found by** an independent tester (a model), by reading. The test below reproduced it.

**Symptom.** With one archive that never answers, three gaps that nobody serves delayed a fourth, older one by 41 minutes of simulated time. That was with 64 failed scans per gap, as
[missing-mirror-segment-hides-intact-blocks](missing-mirror-segment-hides-intact-blocks.md) allows. A validator's turn lasts one minute, and always starts at the newest gap.

**Cause.** Each block that the other sources lack waited 33 s for the silent one, and each gap waited 10 s for its manifest.

**Fix.** A node's background copy skips a source for two minutes after a timeout of 30 s. Clients keep asking every source.

**Test.** `TestSilentSourceDelaysAFillOnlyOnce`.

**Cost.** An archive that stalls once is used again only after two minutes.
