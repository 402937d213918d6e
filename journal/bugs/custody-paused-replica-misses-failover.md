# A custody replica that was paused during a failover reported a paid withdrawal as cancelled

**Found by.** An independent tester (a model).

**Symptom.** One replica accepted a withdrawal from Osprey, and died with the primary before the standby had the row. The other was paused for 2 s meanwhile. It stayed ready, cancelled the ID on Kestrel and
answered `cancelled`. Osprey then paid the receiver. The same fault let 2,000 be paid under a daily limit of 1,000.

**Cause.** A session ended only if a query failed or the replica's own write was lost. A paused replica has no write to lose, and the pool replaces an idle connection without an error. PgBouncer hides
the change even from a replica that is not paused, which the test confirmed.

**Fix.** A session reads the database's identity when it begins. Each of its writes, and each read of the daily totals, asserts that identity in the same transaction. For PostgreSQL it is the start time of the server with the
object IDs of the database and of a table, which a restore of a dump changes. Writes turn `synchronous_commit` on if it is off, because the recovery from one session's crash keeps the start time.
For SQLite it is a token that each process replaces when it opens the file. The scan for deposits had the same fault, since its three transactions could reach two servers, and now asserts the identity too.

**Test.** `TestSessionEndsOnAnotherServer`, after a failover and behind PgBouncer, and `TestBatchFailsOnADatabaseWithAnotherIdentity`.

**Cost.** One more statement in each such transaction, in the same round trip.
