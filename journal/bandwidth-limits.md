# Limiting the rate before the first late block

Each figure is from one run of 7+7 validators with default settings. The load comes from Kestrel for 33 s and then from Osprey for 35 s, and drops
refused transfers. A pair is p99 from Kestrel / from Osprey. Unless stated, each of seven 4-core machines runs one validator of each ledger.

## Problem

Saved transfers must keep a p99 of 14.8 s at twice the sustainable rate. With a slow disk or link they took 26 and 40 s
([overload-collapse.md](overload-collapse.md)), because the delay limit needs a finished block, and Osprey's first one holds 12 s of load.

## The signal

Bundles use a resource evenly, but a block's events and deliveries must pass through it in about a second. At 12 MiB/s or 100 Mbit/s, that holds for 6,000 to 7,000/s.

| Option | Result |
|---|---|
| The backlog of unwritten or unsent bodies | Not built. At 16,000/s, bundles use about a quarter of either resource, so there is no backlog. |
| The kernel's busy time of each connection | Not built. A flush takes about as long as one delayed acknowledgement. |
| Slow start of the admitted rate | Not built. It would refuse a step to 30,000/s on fast machines. |
| Measure both bandwidths when the rate passes 4,000/s | Chosen. It writes and sends at most 15.5 MiB, and takes about a second on a slow resource. |

## Steps

16,000/s offered. A limit is the measured bandwidth divided by a constant, and at least 5,000/s.

| Version | 12 MiB/s per disk | 100 Mbit/s per machine |
|---|---|---|
| 1,200 bytes per transaction (20,000/s; one shared machine with throttled devices) | 14.49 / 15.17 s | 17.33 / 19.41 s |
| 1,600 and 2,000 bytes, and a burst of 2 s | 14.64 / 14.91 s | 14.64 / 16.36 s |
| 2,000 and 2,500 bytes, a burst of 1 s, and checkpoints away from Osprey's slot | 14.48 / 14.20 s | 14.47 / 15.23 s |
| Shorter probes, and announced limits | **14.41 / 14.21 s**, 6,800/s saved | **14.52 / 14.68 s**, 6,000/s saved |

Measurements of the same 12.5 MB/s link ranged from 1 to 23 MB/s, because all validators probe at once. The validator with the highest result admitted what
the others refused. Each now announces its limit, and applies the one that more than a third of the voting power are at or below. The rate also makes up, within
one Osprey slot, for what was admitted before a limit was known.

## CPU

All 14 validators share four machines, which sustain 21,000 to 28,000/s. The announcements and the compensation apply to the CPU limit too.

| Run | p99 |
|---|---|
| 80,000/s, before them | 16.26 / 18.51 s |
| 56,000/s | **14.83 / 14.63 s**, 24,000/s saved |
| 80,000/s on three machines, about five times what they save | 15.72 / 15.10 s |
| 40,000/s, with a target utilization of 40% instead of 55% | 15.23 / 16.86 s |

The lower target was dropped. In that run Osprey's first block was admitted in full, because nothing had activated the limit.

## Sustainable rates

Nothing was refused at 30,000/s (14.56 / 14.29 s), at 16,000/s across three sites with 80 ms round trips, in `short/growth`, or of the honest load of
`short/hostile_customers`. With one of 4+4 validators on a machine with both limits, at 16,000/s, only that machine refused.

## What remains

- An overload that leaves CPU utilization below 85%, and stays within the ledger's rate, is still noticed only from its first block. A lower threshold
  could refuse a sustainable rate for as long as it lasts.
- A probe discounts three round trips. At 80 ms, it therefore overestimates a link or finds no limit at all.
- Saturated cores lower both measurements until the next one, up to 12 s later.
- A slow destination is still seen only in its late blocks.
- The constants were fitted with a client that downloads every event, as a gateway does.
