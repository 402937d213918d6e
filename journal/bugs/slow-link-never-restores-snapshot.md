# Behind a slow link, a snapshot was never restored

**Found by** an independent tester (a model).

**Symptom.** At 10 Mbit/s, a wiped validator downloaded 85 MB in 80 s for a snapshot of 17.6 MB, and stayed at height 0.

**Cause.** Four chunks of 4 MiB shared the link, and each had 10 s from its request. One timeout ended the download.

**Fix.** A download ends only if no chunk at all arrives for 10 s. That time doubles with each recent failure of the source, up to 80 s. Block sync has the same rule.
The same case now takes 17 s (one run).

**Cost and limit.** A faulty source that has failed before can take longer, but ranks last. A download whose connection breaks [continues](snapshot-download-starts-over.md).

**Tests.** `TestSnapshotArrivesIfConcurrentChunksTakeLongerThanOneTimeout` and `TestSilentSourceCostsOneTimeout`.
