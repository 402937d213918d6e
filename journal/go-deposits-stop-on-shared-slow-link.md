# The Go deposit follower stalls on a slow link to several gateways

**Found by** an independent tester (a model).

**Symptom.** With three gateways behind one link of 2 Mbit/s, `deposits --follow` did not pass 60,000 payments in 220 s. With one
listed, it took 23 s.

**Cause.** By reading: a page is hedged to the other endpoints although the first is delivering. The copies share the link, all
reach the fixed timeout, and the retry asks for the same page.

**Fix.** Not tried yet. A smaller page would not help for one large block, so hedges and timeouts must follow the bytes received.

**Test.** `test/knownbugs/go-deposits-stop-on-shared-slow-link/run.sh` is an expected failure.
