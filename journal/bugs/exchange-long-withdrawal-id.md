# A long withdrawal ID stopped the exchange

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model), by reading.

**Symptom.** A request with an ID of 40 kB failed its database transaction, and with it the requests beside it, on PostgreSQL and on a file.

**Cause.** The ID was a key before anything had checked its size.

**Fix.** An ID that cannot be a memo is closed as invalid on arrival, under a digest.

**Test.** `TestOversizedIDIsClosedAsInvalid`.
