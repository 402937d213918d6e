# 100,000 transfers/s: following the bottleneck

## Problem

The target is p99 18 s with each of 7+7 validators on its own 8-core machine. An Osprey block then holds 1.2 million transfers, and 4.1 s
remain above the floor. Throughput was never the problem: every run credited all 19.2 million transfers at 37 to 40 µs of CPU each.

## Runs

`scenarios/ceiling_100k.json`, three load machines, one run per row. The first row used other machines than the next two.

| Commit | Change | p99 from Kestrel / Osprey | Osprey slot to commit, p99 | Commit to client, p99, Kestrel / Osprey |
|---|---|---|---|---|
| `1f4494b` | compact blocks | 21.00 / 20.22 s | 4.9 s | 1.4 / 2.8 s |
| `5fc568d` | proposal preview, cheaper admission and execution | 18.28 / 19.41 s | 2.1 s | 3.2 / 3.7 s |
| `aae36bc` | one large download at a time in the SDK | 19.30 / 18.34 s | 2.0 s | 1.8 / 4.3 s |

1. The first profile showed two executions in series, of 1.5 to 2.8 s each. The [preview](proposal-preview.md) overlaps them. The smaller gains of that
   row are in [block-execution.md](block-execution.md) and [mempool-admission.md](mempool-admission.md).
2. The largest stage then was the client's. Each load machine downloads every event: 118 MB for a full Osprey block. With `curl` on the idle network
   that took 0.7 to 1.1 s.
3. The guess was that the SDK's hedging made it worse, by fetching a late block from several validators at once. Letting only one large response proceed gained
   a second in one direction and lost one in the other, so it was reverted. `aae36bc` keeps it.

Collecting garbage less often gained nothing either ([proposal-preview.md](proposal-preview.md)).

## Downloading a block in parts

The third row's guess was half right: it stopped the repeated downloads, but kept one connection, and one core for copying and hashing. `42f9065` lets a
validator answer with only the hashes of a large block's events. The SDK proves those, and then requests the bodies, 16 at a time, from all validators at once.
The harness still downloads every event before it counts a credit, so the measurement is unchanged.

p99 from Kestrel / Osprey on the worst of the three load machines, in the order of the runs:

| Machines | In parts | One response (`747e2e1`) |
|---|---|---|
| first set | 15.87 / 16.40 s | did not start: the start time was set too early |
| first set | 15.82 / 16.31 s | 18.59 / 20.54 s |
| first set | 15.59 / 15.98 s | 18.35 / 16.75 s |
| second set, in parts at `998a914` | 16.00 / 16.22 s | 18.85 / 18.55 s |

In the last pair, p99 from an Osprey commit to the client fell from 3.75 to 1.00 s, and the time from the slot to the commit stayed near 2 s.
The first run's timeline shows what remains. A full Osprey block commits 0.8 to 2.0 s after its slot, usually with a garbage collection inside, and in seven of
eight blocks some batches then missed the first Kestrel slot.

## Not tried

- Moving a batch's packets out of `batch_received` into an event of their own. A client that only confirms credits would then download bitmaps, a few hundred
  kilobytes per block. It changes the events root, and does nothing for a deposit stream, which needs the packets.
- Pausing signature verification while a block executes. Execution takes 0.6 s on free cores and about 2 s here. The pause would overflow the signature backlog and refuse
  requests for a second of every Osprey slot.
