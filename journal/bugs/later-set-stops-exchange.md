# Blocks from before the network file's validator set stopped the exchange

**Found by** an independent tester (a model), as `upgraded-exchange-stops-at-later-set` and `later-set-gateway-stops-new-exchange`.

**Symptom.** With a network file that pins a later set, an exchange upgraded from 0.2.0 exited at each start. If only a gateway had the earlier blocks, a new database credited nothing,
and `statement` gave exit code 4 instead of 10.

**Cause.** Two earlier fixes made clients meet those blocks: [the read after an upgrade](blocks-skipped-by-0.2.0-stay-unread.md) and [the gateway's copies](later-set-stops-gateway-backfill.md).
A header that the file cannot verify was a fatal error or an outage.

**Fix.** Such a header counts as an endpoint's answer that it cannot prove the block, and the search for a gap's end passes it if the tip verifies. The exchange keeps those ranges as unread,
so a start with an earlier network file reads them. A payer whose announcements are among them waits for the next window.

**Test.** `TestGapEndsAtTheSetOfTheNetworkFile`.

**Cost.** With the later file, the `-first-withdrawal-height` given to 0.2.0 stands for those blocks, as for pruned ones, and their deposits are not credited. Parent hashes could authenticate them; that was not tried.
