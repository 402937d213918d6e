# One slow endpoint stalls a deposit follower for 10 minutes

**Found by** an independent tester (a model).

**Symptom.** One validator sent a byte every 2 s, and the others restarted once. A deposit was listed after 596 s; release 0.2.0 took 56 s.

**Cause.** Since [the fix for slow links](go-deposits-stop-on-shared-slow-link.md), a download may last 10 minutes, and endpoints that had failed were not asked again meanwhile.
That fix stays, because its stall was permanent. The TypeScript client had the same mistake: by its limits, a response of 24 MiB at 512 kbit/s could hold a query for 6 minutes.

**Fix.** While a query lasts, both clients ask the endpoints that have failed again every 10 s. An endpoint with a running attempt gets no second one, and a retry never prolongs the query.

**Test.** `TestSlowResponsesDoNotDelayTheRetryOfAFailedEndpoint`, and `backoff.test.ts`. In one run of the tester's case, the deposit was listed after 5 s.

**Cost.** One more request per failed endpoint and 10 s, only in queries that last that long.
