# Behind a slow link, one block's bodies were downloaded without end

**Found by** an independent tester (a model).

**Symptom.** At 20 Mbit/s, a returning validator downloaded 247 MB in 100 s for 13.8 MB of bodies, and applied no full block.

**Cause.** A request that timed out was repeated, while its response still occupied the link and was then discarded. The whole attempt ended
after 10 s, and lost the bodies that had arrived.

**Fix.** A timeout now only adds a request to the next peer, and a late response counts. No peer has two requests for the same bodies. If the first
request wins nevertheless, later ones start with the longer timeout. An attempt, also in a replay, ends only after 10 s without any body,
and the next one keeps what it has. A longer first timeout was rejected, because a silent proposer would cost that much more.

The same case now resumes after 18 s and 25 MB (one run).

**Tests.** `TestResponseAfterItsTimeoutIsAccepted` and `TestInterruptedFetchOfAFinalizedBlockKeepsItsBodies`.
