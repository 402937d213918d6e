# One outage at its real length

## Problem

No test halted a ledger for longer than a few minutes, so none passed a watch's limit of one hour, or the default timeout of ten minutes.

## Design

`TestLongOutage` reuses the simulation's cluster and rules with a fixed plan. Five hours at 23 transfers a second are 414,000 transfers. A wallet for each
would need a host, a connection and evidence in every slot, so about 100 wallets wait, and the other transfers are only checked at the end.

## Results

| Halt | Transfers | Result | CPU time |
|---|---|---|---|
| 11 minutes | 22,659 | No violation in ten runs | 62 s in the first |
| 65 minutes | 103,180 | No violation | 7 min 39 s |
| 5 hours | 451,480 | **25 credits were 2.9 s past the latency bound** | 66 min |

The first runs with evidence for waits failed the rule `request-count`. About 35 s after a ledger's last block, gateways stopped signing its tip, so nothing
showed the stall. Each wallet then made 1.1 requests a second until the repair, most of them to validators. With that fixed, the 11 minute run's
wallets make about five requests each, and the test allows one more per ten minutes.

With the fixes below, the five hours passed at commit 97821b87, in one run: 451,474 transfers were acknowledged and 6 refunded, with no violation. It took 85 minutes of CPU time, and had
7.3 GB resident near its end. An earlier run with those fixes ended when other work filled the disk, and its report was lost.

## Why five hours failed

The first full block after the repair credited the transfers of the first four hours, and the rest waited 12 s for the next. The halt had left 9,000 batches of about 50 packets,
one per Kestrel block. They used a third of the lane's packets, and were within its 16,384 items. But each has a proof of about 950 bytes, and a proposer gave deliveries a fixed 7/16 of its
15 MiB, which is about 7,200 proofs, while the rest of the block was empty. All earlier backlogs were tested with full batches. My first guess, the packet budget, was wrong: it was 2 million.

| Option | Assessment |
|---|---|
| Raise the block's size until 16,384 proofs fit their share | Not built. The worst block would be 40 MB, on a proposer's link at the slot. Upgraded voters would also expect more than proposers of release 0.3.0 include. |
| Divide the bytes at the slot, after the bundles | Not built. A preview selects its relay messages without the bundles, and must equal the proposal. |
| Give deliveries the bytes that the other relay candidates, and a full lane of bundles, cannot use | Chosen. That is up to 12.5 MiB, and neither the block's bound nor the voters' rule changes. |

A short reproduction lowers `maxItemBytes` to 440 kB, as a defect of `test/simulation/build`. The halt of 11 minutes then had 27 such violations without the change and none with it, in one run each.
A halt of more than about seven hours still needs a second block, and one of more than nine needs it by the protocol's limit of items.

## What the run covers

| Case | In the five hours |
|---|---|
| Validity window | It passes on Kestrel for all but the last transfers, while their wallets wait. Osprey's is counted in its own blocks, and stands still. |
| Default timeout | Six transfers that were signed for the halted source are saved after it, and refunded. Timeouts on the halted destination stand still too. |
| Watch limit | A gateway keeps a watch through a halt, but then compared its whole age with the limit. **The first block after the repair ended every watch older than an hour**, 8 s before its result. No rule noticed, because each wallet repeated it once. At the daily average, that is 330,000 wallets in one second. The age now restarts while the watch is kept. |

The rule `long-outage` now requires a verified outcome of every wallet, a long wait, a refund, and no repeated watch after the repair.

Two kinds of wallet were not idle during the halt. One without gateways made about one request a second. One on an ordered channel read the batches before its own again and again, in 2,610 requests.

## CPU time

All 14 servers and 100 wallets together used 0.22 cores of virtual time over the five hours, and 0.1 over 45 minutes. The profile of those 45 minutes is flat, apart from these parts, which grow with the halt.

| Part | Share | Cause |
|---|---|---|
| Scrubbing the archives | 10% | A scrub pauses for 100 times its own duration, which is zero on virtual time. |
| The withholding relayer's offers | 7%, without the servers' side | It is part of the load. |
| Listing the pending batches after each block | 3% | Unchanged |
| The check's search for a height | 2%, and quadratic | Now a binary search |

In the fourth hour the whole network used 0.33 cores. A sample of 20 s there had 20% in garbage collection, 12% in the withholding relayer, and 8% each in the relayers' and the servers' side of the listings.
No role's cost is worth a change, so the run still takes over an hour.
