# Retries beside a slow response ignored `Retry-After`

**Found by** an independent tester (a model), as a lead. Unit tests reproduced it.

**Symptom.** While one endpoint held a query, both SDKs asked an overloaded one again every 10 s, whatever delay it had asked for.

**Cause.** [Those retries](slow-response-stalls-follower.md) recorded only that an endpoint had failed.

**Fix.** They record its earliest retry time too, from `Retry-After` and, in Go, `RetryDelay`.

**Test.** `TestConcurrentRetryWaitsForRetryAfter`, and `backoff.test.ts`.

**Cost.** None. An endpoint delays only its own retry.
