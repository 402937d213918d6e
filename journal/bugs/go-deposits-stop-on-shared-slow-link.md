# The Go deposit follower stalls on a slow link to several gateways

**Found by** an independent tester (a model).

**Symptom.** With three gateways behind one link of 2 Mbit/s, `deposits --follow` did not pass 60,000 payments in 220 s. With one
listed, it took 23 s.

**Cause.** By reading: a page is hedged to the other endpoints although the first is delivering. The copies share the link, all
reach the fixed timeout, and the retry asks for the same page.

**Fix.** The timeout of a page or of event bodies counts from the latest bytes that the endpoint has sent (`downloadInTurn`), up to
10 minutes in all. The TypeScript client already extended its timeouts. The hedges stay: without them, an endpoint could hold a
follower back by sending slowly.

**Test.** `TestDownloadTimesOutOnlyIfIdleOrEndless`. The tester's case took 64 s in one run.

**Cost.** A slow link still carries one copy per endpoint. If all others fail, one endpoint can hold a request for 10 minutes.
