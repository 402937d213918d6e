# `GetParameters` could be older than a verified header

**Found by** an independent tester (a model), by reading.

**Symptom.** A client had verified the block that paused a denom, and then read the denom as not paused.

**Cause.** Concurrent callers share one tip query. Only a cached result was compared with the verified height, and not that of a query in progress.

**Fix.** A caller that joined an earlier query, and got a lower tip, starts one more.

**Test.** `TestParametersOfASharedQueryAreNotBelowAVerifiedHeader`.
