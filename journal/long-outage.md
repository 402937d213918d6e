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
| 5 hours | | Not run to its end. By those figures it needs at least 35 minutes. | |

The first runs with evidence for waits failed the rule `request-count`. About 35 s after a ledger's last block, gateways stopped signing its tip, so nothing
showed the stall. Each wallet then made 1.1 requests a second until the repair, most of them to validators. With that fixed, the 11 minute run's
wallets make about five requests each, and the test allows one more per ten minutes.
