# A replica that was cut off from the ledgers kept its withdrawals

**Found by.** An independent tester (a model).

**Symptom.** Its withdrawal was still `pending` after 90 s, while another replica paid new ones.

**Cause.** Only a missing heartbeat caused a takeover.

**Fix.** A replica reports in its heartbeat that two probes of the ledgers have failed, and one whose own probe succeeds takes its rows. If a ledger is down for all replicas,
nothing moves.

**Test.** `TestServiceWithFaultyEndpoints/a_replica_that_is_cut_off_gives_up_its_work`.

**Cost.** A column in the table `replicas`.
