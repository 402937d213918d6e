# A replica that was not ready answered after 40 s instead of 20 s

**Found by.** An independent tester (a model).

**Symptom.** Of ten requests, six got status 503 after 38 to 39 s.

**Cause.** The timeout began when a batch ran, and only four batches run at once.

**Fix.** Each request waits for a ready session before it joins a batch.

**Test.** `TestEachRequestWaitsEquallyLongForAReadySession`.

**Cost.** None.
