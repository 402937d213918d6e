# Connections multiplied an address's request rate

**Found by.** A model that reviewed the code and the journal.

**Symptom.** With limits of 1 request/s, one address was served 500 requests in 1.1 s, each on a new connection. On a 4-core gateway of a busy machine,
50 addresses repeated up to 200,000 refused watches. The gateway survived, but in two runs 63 and 8 of 144 honest wallets failed. Those runs were not profiled or repeated.

**Cause.** Each connection had a [guaranteed rate](../api-limits.md), so that a flood could not starve the other clients of its address. Connections cost nothing.

**Fix.** That rate is also charged to one of six buckets of the address, chosen by the connection's age and recent request rate. Each has the rate of
eight connections. An address thus gets 14,000 requests/s with connections of one kind, and at most 34,000/s. A flood empties only the buckets of the
connections that behave like its own. A validator does not read a connection for 100 ms after it refuses a request for its rate.

**Tests.** `TestReconnectingDoesNotMultiplyTheRequestRate` and the others in its file.

**Cost, and what is open.**

- A flood that imitates the other clients of its address shares their bucket. The server cannot tell 10,000 wallets behind one address from one client that
  reconnects 10,000 times, so it must refuse some of both or bound neither. The refusals are retryable.
  `TestKnownBugFloodOfShortConnectionsRefusesNewClientsOfItsAddress` shows it.
- A connection's handshake and first refusal had no limit per address. [They now have one](../every-request-is-charged.md#handshakes).
- Each address has its own quota. A total bound needs a fair scheduler of reads and handshakes among addresses, which was not built.

**A failed attempt.** A request that finds both buckets empty waited up to 1 s for a token instead of being refused. That passes the test, whose flood waits for each answer.
But on virtual time, with 5,000 and 10,000 new connections per second of four requests each, 50% and 86% of the connections still had a request refused, against all of them without the wait.
The wait also holds memory, so it was not kept.
