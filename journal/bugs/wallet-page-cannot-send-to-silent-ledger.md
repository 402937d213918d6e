# The wallet page could not send while the destination's validators were silent

**Found by** an independent tester (a model), in Chromium, in [the fix that names a stalled ledger](wallet-page-wrong-statements.md). No release had it.

**Symptom.** With Osprey's validators paused, two reviews of a transfer took 12 s and 16 s. Each later one failed after 20 s with "The network does not answer".

**Cause.** `quotePayment` waited for a quorum of the destination, and so for up to two rounds of request timeouts. The checks of signing then waited for the same validators, and both share the review's timeout.

**Fix.** A stall decides no payment, so one endpoint with a recent signed header rules it out, and the query has a timeout of its own: 2.5 s and the duration of the fee's query, for slow links.
That timeout does not start the backoff of an overload.

**Test.** The two cases about a quote in `sdk/typescript/test/outage.test.ts`.

**Cost.** A quote takes that timeout while the destination is silent. Its hedges use the budget, so signing then waits for two rounds of request timeouts more often than in release 0.4.0.
In one run of the tester's script on a busy machine, the first review opened after 8.5 s and the other four after 13 s. The tester measured 6 s for that release.
