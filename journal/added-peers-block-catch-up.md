# Listing many new hosts in `peers` keeps a restarted validator from catching up

**Found by** an independent tester (a model). **Open.**

**Symptom.** A ledger grows from 7 to 21. The first operator lists the 14 new hosts and restarts. Its validator needs 7 of 20 peers, and 6 run.

**Cause.** The quorum counts all configured peers, members or not.

**Why it is open.** The validator gets the same answers if the 14 have replaced the other six and are unreachable, and one host has the six
retired keys. The [case of unequal powers](sync-quorum-ignores-voting-power.md) lists the rejected options.

**Workaround.** The guide now adds hosts in passes. With 11 new hosts, the validator becomes ready. Starting the new hosts first,
as the guide said before, cannot help: they have no blocks, so they confirm none.

**Test.** `test/knownbugs/added-peers-block-catch-up`.
