# The API's limits do not bound its CPU time

**Found by.** A model that reviewed the code and the journal.

**Symptom.** With limits of 1 request/s, one address was served 500 requests in 1.1 s, each on a new connection. On a 4-core gateway of a busy machine,
50 addresses repeated up to 200,000 refused watches. The gateway survived, but in two runs 63 and 8 of 144 honest wallets failed. Those runs were not profiled.

**Cause.** Each connection has a [guaranteed rate](api-limits.md), so that a flood cannot starve the other clients of its address, and each address has its own quota.

**Open.** `AddressIntakeRate` paces one address where it is set. A total bound needs a fair scheduler of reads and handshakes among addresses, which was not built.

**Test.** `TestKnownBugConnectionsMultiplyTheRequestRate`.
