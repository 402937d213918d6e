# Concurrent archive downloads are cut off after 256 MiB in all

**Found by** an independent tester (a model).

**Symptom.** 17 addresses each downloaded a segment of 24 MB at 4 MB/s. Five downloads from a validator and three from a gateway ended early, after status 200.

**Cause.** Every written byte was charged to the request's memory until its end, which suits a response that is built in memory, but not a streamed file.

A second cause was found by reading, and then shown by a test. With HTTP/2, the deadline of the previous write resets a stream even while it waits for its address's byte rate or for a read slot.

**Fix.** A download is charged its copy buffer, and nothing for written bytes. A request that has to wait for a read first clears its write deadline.

**Test.** `TestDownloadsThatTogetherExceedTheMemoryBudgetComplete` and `TestDownloadThatWaitsForItsByteRateIsNotTakenForASlowClient`.

**Cost.** A download is charged 56 KiB from its start instead of 24 KiB, so a ledger's history budget holds about 4,600 paused ones.
