# Behind a slow link, a validator discarded most of the payment log that it downloaded

**Found by** an independent tester (a model).

**Symptom.** At 10 Mbit/s, a validator had received 123 MB after 100 s, and kept about 30 MB of a log of 50 MB. At 2 Mbit/s it kept nothing for minutes.

**Cause.** A peer's turn ended after 2 s, with three further chunks of 3 MB requested. The peer still sent those, so the next peer's chunks timed out and were abandoned too.
The timeout also bounded a chunk's whole transfer, and each success reset it to 10 s.

**Fix.** A turn stops sending requests after 2 s, and waits for those that it has sent. It prefetches only after its first chunk has arrived within that time.
The mesh counts the bytes of a response as they arrive, so the timeout now bounds only silence. An attempt still ends after 80 s.

Doubling one timeout for all peers was rejected by reasoning: six silent peers in a row would cost 310 s instead of 60 s. Snapshots and block sync keep their
[rule](slow-link-never-restores-snapshot.md). They stay with one source, so a timeout on silence would let a faulty one hold them at any rate.

**Test.** `TestPaymentDownloadOnASlowLinkRequestsEachChunkOnce`. Before the fix, it sent 22 requests for 8 chunks. The tester's script now gets 50 MB in 41 s at 10 Mbit/s, and 19 MB in 76 s at 2 Mbit/s, where the links need 40 s and 75 s (one run each).

**Cost.** One round trip without a prefetch in each turn. A faulty peer that trickles bytes can take 80 s in its first attempt, instead of 10 s, and is charged for that time.
