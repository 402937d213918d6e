# Closed channels

## Problem

100,000 closed channels must slow neither blocks nor relayers, and only idle ones had been measured.

## Closing channels while relayers run

A channel closes only if the source accepts a packet that the destination cannot credit. Pausing the
relayers would do that, but the harness cannot pause those on other machines. It instead predicts the
destination's first block after the source's next slot, and uses that height as the timeout. After a wrong
prediction the transfer is rejected or credited, and the next round tries that channel again.

## Result

One run each, on 4 cores of a shared machine: 4+4 validators, 2 relayers, 500/s each way. Closing 100,000
Kestrel and 40,000 Osprey channels took 72 s.

| Kestrel / Osprey | No closed channels | Closed channels |
|---|---|---|
| Credit latency p99 | 13.98 / 13.94 s | 13.99 / 13.92 s |
| Mean block execution | 3.3 / 20.6 ms | 2.7 / 16.8 ms |
| Validator CPU during the load | 6.3 / 6.1 s | 6.3 / 5.8 s |
| Relayer CPU during the load | 0.59 s | 0.74 s |
| Validator peak memory, with the closing | 132 / 134 MB | 856 / 736 MB |

## What failed

With 100,000 channels on both ledgers and overloaded cores, the closing took about 7 minutes, and then the
harness hung. Some Kestrel blocks exceeded the 16 MiB that clients accepted from `GetBlock`. The relayer's
search for conflicting headers had the same limit, so it would have missed a forged header in such a block.
It now requests `headers_only`, and the harness uses the limit for whole blocks.

## Full size

`scenarios/closed_channels.json` at `998a914`, on 32 idle cores, then passed: p99 13.97 / 13.95 s, and a mean Osprey execution of 29 ms, against
46 ms in `peak`.
