# Overload control with default settings

Unless stated, 7+7 validators, 4 relayers and the load generator share 8 cores of a busy AMD EPYC. The load
has 200,000 accounts, comes from Kestrel for 24 s and then from Osprey for 36 s, and drops refused
requests. A pair of figures means from Kestrel / from Osprey. The floor of credit p99 is 13.88 s.

## Problem

These cores sustain 20,000/s, with p99 15.71 / 14.66 s. At 40,000/s from Osprey for 48 s, only 5% was
refused and p99 was 20.9 s. At p99:

| Load generator's lag | Osprey slot to commit | Osprey commit to client | Kestrel slot to commit | Kestrel commit to client |
|---|---|---|---|---|
| 3.1 s | 3.3 s | 4.3 s | 1.1 s | 0.9 s |

Every stage waits for CPU. Source validators used 72% of it, destination validators 14%, the load
generator 12% and relayers 2%.

## The signal

The first guess was CoDel on the wait for verification. A trace of 500 ms periods between blocks refuted it:

| Offered per second | Minimum wait | Mean wait | CPU utilization (other runs) |
|---|---|---|---|
| 20,000 | 6 to 7 ms | 40 to 75 ms | 55 to 65% |
| 40,000 | 5 to 80 ms | 55 to 280 ms | 90 to 100% |

At twice the sustainable rate there is no standing queue. Verification keeps up for 12 s, and the queue
forms when the block executes, after its transfers were admitted. The time from slot to commit arrives
equally late, and a healthy block at 100,000/s takes up to 2.6 s, as an overloaded one does here. Neither was
built. Utilization is about linear in the rate and is known before the block. Go's scheduler latency was not measured.

## Control laws

40,000/s, one run each:

| Law | Saved per second | p99 (s) |
|---|---|---|
| After 3 s of saturation, 55% of the saturated rate | 27,500 | 17.35 / 16.76 |
| Start at 40% of it, then follow 65% utilization | 22,100 | 16.72 / 16.02 |
| Start at 40% of it, then follow 55% utilization | 20,800 | 15.98 / 14.85 |

The first law left utilization near 70%, because part of the CPU use does not fall with the admitted rate.
The third was kept, with two changes:

- It waits for 4 s of saturation, so that a load that starts during one full block is not refused. The first
  block of an overload is larger for it.
- Refusals at the default rate count as saturation. With that default scaled from 32 cores to 8
  (28,750/s), this took p99 from 16.16 / 16.25 s to 15.50 / 14.48 s.

There is no repeated multiplicative decrease: any CPU use that refusals do not reduce would drive the limit
to its minimum.

## Result

40,000/s, alternating. Both builds are the same code, with the sampling off or on.

| Limit | Saved per second | p99 (s) | Refusal p99 (ms) | Peak resident (MB) |
|---|---|---|---|---|
| off | 37,700 | 23.21 / 21.45 | 1,868 | 974 |
| on | 20,600 | 16.34 / 15.61 | 43 | 730 |
| off | 36,800 | 22.66 / 19.09 | 1,365 | 969 |
| on | 22,400 | 16.52 / 15.95 | 39 | 714 |
| off | 37,900 | 25.29 / 19.32 | 2,419 | 1,023 |
| on | 21,300 | 17.05 / 16.44 | 51 | 743 |

Single runs with the limit on:

| Load | Refused | p99 (s) |
|---|---|---|
| 20,000/s | none | 15.71 / 14.66 |
| 30,000/s | 29% | 16.24 / 15.54 |
| 80,000/s | 73% | 16.73 / 15.92 |
| 50,000/s on 1+1 validators, Osprey's on its own 4 cores | none | 15.34 / 14.18 |
| `short/sender_burst` | none | 13.54 / 13.53 |
| `ledger_outage` | none | |

## Invalid signatures

4+4 validators and 3,000 honest transfers/s from Kestrel. A second address keeps up to 48 requests of 1,024
invalid signatures in flight to each Kestrel validator. One run each:

| Version | Honest transfers refused | Honest request p50 | Credit p99 |
|---|---|---|---|
| One backlog for all | 83% | 1.55 s | 17.12 s |
| Other addresses count only up to the requester's own backlog | none | 29 ms, but 1.86 s at p99 | 30.44 s |
| Also, invalid signatures lower the address's quota | none | 12 ms | 14.00 s |

Sharing the backlog was not enough. Honest requests still waited 1.5 s behind the invalid ones, and the load
generator, whose concurrency is bounded, fell behind until the flood ended. Banning the address was
rejected, because one client could then lock out all others behind its proxy.

## On 32 cores

One run of `scenarios/overload.json` at `998a914`, 140,000/s offered: 71,200/s saved, p99 16.77 / 16.15 s, refusals in 46 ms at p99, and 1.92 GB
resident. That misses the scenario's 16 s. A lower target utilization would trade rate for latency, and was not tried. The scenario's bounds, which had
been extrapolated, were then tightened to 2.5 GB and to 40% of the offered load. At 100,000/s on separate 8-core machines, the limit refused nothing.

## What remains

- The limit sees only the source validators' CPU: not a disk, a network, or a destination on slower machines.
- A rate between 55% and 85% utilization is admitted in full if the limit is inactive, and its blocks may be
  late. If the limit is active, the same rate keeps it active.
- Any work that saturates the cores for most of 12 s, an API flood included, lowers a rate above 10,000/s by
  up to 60% while it lasts.
- A flood of invalid signatures still uses a core or more of each validator. Many addresses together can still fill the backlog.
