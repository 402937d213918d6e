# One slow endpoint stalls a deposit follower for 10 minutes

**Found by** an independent tester (a model).

**Symptom.** One validator sent a byte every 2 s, and the others restarted once. A deposit was listed after 596 s; release 0.2.0 took 56 s.

**Cause.** Since [the fix for slow links](go-deposits-stop-on-shared-slow-link.md), a download may last 10 minutes, and endpoints that have failed are not asked again meanwhile. That fix stays, because its stall was permanent.

**Fix.** Not finished. A draft repeats the query at the endpoints without a running attempt, but its concurrency was not checked.

**Test.** `test/knownbugs/slow-response-stalls-follower` is an expected failure.
