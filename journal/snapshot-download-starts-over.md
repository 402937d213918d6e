# One failed request discarded a whole snapshot download

**Found by** an independent tester (a model), by reading. **Partly fixed.**

**Symptom.** A download started over after any failed request, so it could not finish on a link that loses its connection often enough.

**Cause.** No chunk was requested twice.

**Fix.** The download continues at the failed chunk after 2 s, if the source has supplied a chunk since its previous failure. After a
timeout or a second failure in a row it still starts over, since chunks cannot be verified singly and so cannot be mixed between sources.

**Test.** `TestSnapshotContinuesAtAFailedChunk`. `TestKnownBugSnapshotDownloadStartsOver` is the expected failure for a timeout and for two
consecutive failures. It does not cover a change of source.
