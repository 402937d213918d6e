# A power loss locked the exchange out of PostgreSQL

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** The old session kept its lock until the server's TCP keepalive, two hours later.

**Cause.** Nothing ended the session of a vanished client. The lock had since become one per transaction, which left a power loss during a transaction.

**Fix.** Each transaction sets an idle timeout and TCP timeouts of 20 s, with `SET LOCAL`, which a connection pool allows.

**Test.** `TestSilentClientLosesItsLock`. It does not cover the TCP timeouts.

**Cost.** A process that is paused for 20 s within a transaction exits. Behind PgBouncer, a power loss in the middle of a request depends on the pool's own TCP keepalive.
