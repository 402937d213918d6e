# Listing many new hosts in `peers` kept a restarted validator from catching up

**Found by** an independent tester (a model).

**Symptom.** A ledger grows from 7 to 21. The first operator lists the 14 new hosts and restarts. Its validator needed 7 of 20 peers, and 6 ran.

**Cause.** The quorum counts all configured peers, members or not.

**Fix.** A restart keeps [the lease on the set](sync-quorum-ignores-voting-power.md), and needs no such quorum.

**Limit.** After a reboot or a longer outage, the validator gets the same answers if the 14 have replaced the other six and are unreachable,
and one host has the six retired keys. The guide therefore still adds hosts in passes.

**Test.** `TestRestartedValidatorCatchesUpWithMostListedPeersAbsent`.
