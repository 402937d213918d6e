# Why an overloaded ledger stalled

## Problem

At 300,000/s for 48 s per direction, on the machines of [capacity.md](capacity.md), Kestrel finalized 14 blocks in 106 s. Each figure
is from one run, and a pair means from Kestrel / from Osprey. Metrics sampled every 2 s showed these feedback loops:

1. **No backpressure from the network.** Full send queues dropped 8,000 to 12,000 bundle messages per validator. Each block then fetched
   30 to 140 MB after its slot. Peers never charged the dropped bundles to the rate limit, and the pool kept growing under a limit of 107,000/s.
2. **The backlog was broadcast again** every second block, although blocks were merely full. About half of all received bundles were ignored.
3. **A backlog turned drafting off**, so the fullest blocks executed entirely after their slot.
4. **The pool held over four blocks** (3.6 million transactions), which it checks again after each block, under its mutex.
5. **A failed round made the next one slower.** This showed only after the first four were fixed. Each new proposer executed the whole pool without a
   draft, in 6 to 10 s against a timeout of about 6 s.

## Changes

Admission stops while bundles wait for more than a third of the voting power, so validators that do not read cannot stop it. Full blocks do not count toward a
resend. A draft takes the first three quarters of a block. The pool holds one block and a bounded backlog, and shrinks with the delay limit. Last, a step or a
proposal without a draft takes at most 500,000 transactions.

| Code | Slowest height, Kestrel / Osprey | p99 (s) | Peak memory, Osprey |
|---|---|---|---|
| `055fe20` | 27 / 5.7 s, in the first 100 s | 127 / 69, on one load machine | not recorded |
| 1 to 4 fixed | 4.7 / 35 s | 74 / 79 | 14.9 GB |
| `08a2614` | 3.8 / 6.0 s | 49 / 62 | 7.5 GB |

The load retries refused transfers, so p99 includes their wait. Every transfer was credited in each run. In the last, two Osprey proposals were still rejected while
their bodies were being fetched, and the delay limit made its blocks alternate between 0.5 and 3 million transfers.

## Default settings

`scenarios/overload_default.json` offers 80,000/s against the default 40,000/s, and drops refused transfers. Each of 7 machines runs one validator of each ledger.
The target is p99 14.8 s.

| Limit | Before `08a2614` | Saved per second | With it | Saved per second |
|---|---|---|---|---|
| the ledger's parameter | 15.84 / 16.18 s, and 15.79 / 16.37 s | 39,500 | **14.46 / 14.37 s** | 39,000 |
| CPU: all 14 validators on 3 machines | 17.17 / 17.94 s | 38,500 | not run | |
| 12 MiB/s per disk | 26.1 / 22.7 s | 21,700 | not run | |
| 100 Mbit/s per machine, lifted 24 s after the load | 87.6 / 76.6 s | 20,700 | 22.7 / 40.3 s | 19,400 |

- Blocks were fast but full. The token bucket's burst came on top of a rate equal to a block's capacity, and the resulting queue took 37 s to drain. The rate now follows what
  the next block has left, and falls to a quarter while a block is late.
- The delay limit turned itself off during a stall, because a stall lowers the measured rate. It now stays while a large block is late.

## A target that refused a sustainable rate

The delay limit first aimed at 500 ms from slot to commit. In `growth_channels`, Osprey needs most of that for Kestrel's deliveries
and the channel changes, so the limit held its own admission near 10,000/s of the 20,000/s offered. 13.9 of 60 million transfers
expired unsaved, to gain a fraction of a second for the others. The target is now at least 1 s. With it the same run saved all 60 million at a p99 of
14.79 s, and `overload_default` kept 14.40 s. The table above predates that.

## What remains

The target was missed when the disk or the network was the limit, until [bandwidth-limits.md](bandwidth-limits.md). The delay limit learns only from a finished block, and by then Osprey has admitted 12 s of load, whose events
and batches arrive as one burst. On a slow link an upload also outlasts the offer window of 150 ms: one validator received 2,247 duplicate messages in the first
network run. Not tried: offer windows that grow with the size of a message, a slow start of the admitted rate, and a signal from the disk's write latency.
