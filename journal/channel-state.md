# The cost of a transfer on a channel of its own

## Problem

`scenarios/ordered_customers.json` spreads 3,000 transfers per second each way over 100,000 ordered channels per ledger.
With all 54 processes on one 8-core machine its p99 was 93 s. In another run Osprey decided no block for five minutes.

Nothing was quadratic. In the profiles of two validators, a third of the CPU time was in `GetChannel`, waiting for memory.
A channel was 14 heap objects in three trees of 17 levels, and 14 validators shared one cache. The earlier benchmark had
20,000 channels and ran alone, which hid that. Two things turned slowness into a stall:

- Each listing for relayers loaded the channel of every packet in flight, so a backlog raised the cost of each block.
- The propose timeout assumed 10 µs per operation, so honest proposers lost their rounds. Each lost round added its
  traffic to the next proposal, which then grew faster than the timeout's 500 ms per round. This is inferred from
  the code and from proposals of 19 s on average; the rounds were not traced.

## Changes

Roots, proofs and snapshots are unchanged.

1. **Pages.** Keys that differ in their last 4 bits share one packed leaf. Pages are hashed in parallel, and a write of
   an equal value copies nothing, which spares an acknowledgement the protocol tree.
2. **Directories.** A node 6 levels above the pages lists them, so a lookup skips those levels.
3. **An index of closed channels** answers `GetClosedAt` without loading an open channel.
4. **Ends are written once per block**, in key order.
5. **Sequences are hashed before the slot**, with the balances.
6. **The propose timeout** counts a channel as three more operations, and doubles in each round once every validator has
   failed one, up to a factor of 16.

## Measurements

`BenchmarkOrderedChannels` on an idle 8-core AMD EPYC, in CPU µs per transfer, as the range of three runs. The first two
rows alternated with each other, as did the next two. Changes 3, 5 and 6 save nothing in this benchmark.

| 36,000 transfers per block | Send | Deliver | Acknowledge |
|---|---|---|---|
| Before | 12.4 to 15.7 | 3.8 to 5.8 | 5.9 to 8.3 |
| Change 1 | 10.7 to 11.4 | 3.5 to 4.0 | 4.6 to 5.0 |
| Changes 1 and 2 | 8.9 to 10.2 | 3.1 to 4.3 | 3.9 to 4.4 |
| All | 9.1 to 9.6 | 2.7 to 3.4 | 3.7 to 4.2 |
| Channel 0 | 2.2 to 2.3 | 0.3 | 0.03 |

| 6,000 transfers per block | Send | Deliver | Acknowledge |
|---|---|---|---|
| Before | 19.2 to 23.2 | 5.4 to 6.9 | 9.7 to 11.6 |
| Change 1 | 15.9 to 17.0 | 5.2 to 6.0 | 7.3 to 7.8 |
| Changes 1 and 2 | 12.2 to 15.3 | 5.1 to 6.1 | 6.9 to 7.3 |
| All | 12.5 to 13.8 | 4.4 to 4.8 | 6.2 to 7.3 |
| Channel 0 | 3.3 to 3.6 | 0.5 to 0.6 | 0.06 to 0.08 |

The whole scenario, one run each. Changes 2 to 6 were not run separately.

| Version | 8-core machines | p99 from Kestrel / Osprey (s) | Osprey's mean execution (s) | Osprey's peak memory (MB) |
|---|---|---|---|---|
| Before | 1 | stalled | 12.9 | 2,295 |
| Change 1 | 1 | 72.8 / 68.0 | 2.75 | 1,144 |
| All | 1 | 15.72 / 16.35 | 0.49 | 694 |

`hostile_customers` on one machine went from 15.57 / 15.08 s to 15.23 / 14.59 s, at 1.15 GB per validator both times. Other
changes lie between those two runs, and the second accepted a fifth less of the channel flood.

## What failed, and what remains

Pages alone were expected to suffice. They saved a quarter in the benchmark, and lookups stayed at 29% of a validator's
CPU time, nearly half of that for `GetClosedAt`. With all changes they are 11%.

A transfer on its own channel still costs six times as much to execute as one on channel 0, and one machine misses 14.5 s.
The roots require four leaf updates per transfer: the record twice, the sequence and the end. Keeping `UnsettledCount`
out of the hashed record would remove two, but changes the root. Writes to the trees are also still serial.

A page costs more than a plain leaf if it has one key. By the sizes of the types, an account sequence now takes about
450 bytes instead of 220.
