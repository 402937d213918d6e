# One failed request discarded a whole snapshot download

**Found by** an independent tester (a model), by reading.

**Symptom.** A download started over after any failed request, so it could not finish on a link that loses its connection often enough.

**Cause.** No chunk was requested twice. A first fix repeated a chunk once, and not after a timeout.

**Fix.** After any failure the download continues at the failed chunk, every 2 s, until the source has supplied no chunk for two timeouts: 20 s,
and up to 160 s for a source that has failed before.

A source that is lost for longer still means a new download. Validators write checkpoints at random heights, so another rarely has the same
snapshot, and chunks cannot be verified singly. So does a failure of the first chunk, which discards at most the three prefetched ones, 12 MiB.
A retry there would spend 20 s on each source that is down. `TestKnownBugSnapshotDownloadStartsOver` shows both.

**Test.** `TestSnapshotContinuesAtAFailedChunk`, `TestSnapshotContinuesAfterATemporaryFailure` and `TestSnapshotDownloadEndsIfItsSourceKeepsFailing`.

**Cost.** A source that fails for good after its first chunk is left up to 22 s later.
