# Validators whose host withholds CPU time

## Problem

While a host withheld two fifths of a machine's CPU time, 21+21 validators at 3,000/s had a p99 of 20 and 25 s, against 17 s for `d6c8133`. The suspects were
the admission limit and the nil prevotes.

## Emulation

A script stopped all processes of the network with `SIGSTOP` for 40% of the time, in periods of 10 to 200 ms. The load ran for 36 s each way. Each row is one run on a shared
machine, and only rows of one group ran at the same time. A pair is from Kestrel / from Osprey. Every transfer was credited in every run.

| Group | Cores | Code | p99 (s) | Rejections of honest proposals |
|---|---|---|---|---|
| 1 | 8 | `d6c8133` | 15.97 / 16.00 | |
| 1 | 8 | Before the fixes | 15.61 / 14.60 | 0 |
| 2 | 8, each process stopped independently | Before the fixes | 15.32 / 15.05 | 0 |
| 2 | 4 | Before the fixes | 45 / 55 | 84 |
| 3 | 4 | `d6c8133` | 32 / 47 | |
| 3 | 4 | Before the fixes | 57 / 58 | 21 |
| 3 | 4 | First fix | 54 / 68 | 0 |
| 4 | 4 | `d6c8133` | 48 / 57 | |
| 4 | 4 | First fix | 51 / 50 | 0 |
| 4 | 4 | Both fixes | 41 / 37 | 0 |
| 4 | 3 | First fix | 71 / 61 | 0 |
| 4 | 3 | Both fixes | 57 / 58 | 0 |

Short stalls alone caused no refusal and no rejection. Once the remaining CPU time is about what the validators need, heights take over a second, and two kinds of nil prevote
make them slower still. The admission limit is not the cause: it cannot fall below 5,000/s, and the full pools of group 2 refused 1,500 of 216,000 transactions.

## Fixes

1. **Honest proposals counted as omitting** (`c48b320`). The pools were sampled before every slot, also while a height was still undecided. On Kestrel that sample comes a second
   after the height's own slot, and holds bundles that arrived after the proposal was built. Only the sample before the first slot counts now. That removed the rejections, and by itself gained no latency.
2. **The propose timeout expired during execution** (`115b2d3`). It assumes 10 µs per operation ([failed-proposers.md](failed-proposers.md)). Each new round executed a larger pool
   without a draft, and one Osprey height took 35 s. The timeout now pauses while the validator executes what the proposer has announced. A proposer that announces a block and withholds
   it therefore costs that block's execution time more. Waiting for bodies does not pause it.

## What remains

- Rounds are still lost to the propose timeout on 3 and 4 cores, because receiving, syncing and voting are slow too. Not tried: leaving out of the timeout the time by which the process's own timers are late.
- The independent stalls of group 2 had one delay of about 10 s on both ledgers at once, after the load. Its cause is unknown; the machine's load average was about 400.
- The original runs were not repeated, so that these were their causes is an inference.
