# Executing a block on all validators at once

## Problem

A proposal ends with the roots of its own execution, so the proposer executed first and the others afterwards. At 100,000
transfers/s on 8-core machines, each of the two took 1.5 to 2.8 s for a full Osprey block. The block then missed one or two Kestrel slots.

## Options

| Option | Verdict |
|---|---|
| Put the roots into the next block | Not built: it adds a block interval to every hop. |
| Send the candidates, and let peers run the same `Propose` | Not built. It always matches, but votes would then rest on `Propose` agreeing with `Execute` for any list that a Byzantine proposer can invent. |
| Send the planned block, and let peers run `Execute` | Chosen. It is the check that a proposal gets anyway, only earlier. |

`Propose` reports its plan after it has selected the relay messages and before it touches a balance. The plan differs from the
proposal only if the proposer then drops a bundle of mostly failing transactions. Peers then execute the proposal as before, and one execution
is wasted. A validator accepts a preview only from the proposer whose turn it is, and runs one at a time.

## Measurement

3 Osprey validators with `GOMAXPROCS=8`, 1 million accounts, 30,000 transfers/s each way for two Osprey blocks. The 32-core AMD EPYC
machine was at a load average of 25 to 63, so the same work varied by a factor of four. Means in ms, in the order of the runs:

| Variant | Proposer's execution | Peers' execution | Slot to decision | Ratio to one execution |
|---|---|---|---|---|
| in series | 231 | 265 | 555 | 2.4 |
| preview | 232 | 268 | 342 | 1.5 |
| in series | 567 | 524 | 1,177 | 2.1 |
| preview | 914 | 900 | 1,069 | 1.2 |
| in series | 398 | 392 | 852 | 2.1 |
| preview | 290 | 312 | 371 | 1.3 |

CPU per validator did not change: 25.1, 28.0 and 26.0 s in series, against 23.4, 27.2 and 27.0 s.

## What did not help: collecting garbage less often

Marking was 12% of an Osprey validator's CPU at 100,000/s, half of it on idle cores. The guess was that a higher minimum than 40%
growth between cycles would shorten a block. One validator, `GOMAXPROCS=8`, 90,000/s for 36 s, alternating runs:

| Minimum growth | Proposal, mean (ms) | CPU (s) | Peak resident (MB) |
|---|---|---|---|
| 40% (kept) | 873, 749, 799 | 108, 112, 115 | 1,879, 1,740, 1,873 |
| 100% | 853, 771, 902 | 108, 113, 111 | 2,194, 2,192, 2,073 |

It cost 18% more memory and gained nothing measurable.

## Executing during the slot

With a preview, the work after the slot still grew with the block. Version 2 executes transactions before relay messages, so the next proposer
can fix them early. It executes its pool's new bundles every quarter interval, at least once a second, and announces their digests. The others
execute the same prefix, and use it only if the proposal starts with it. All announcements together must fit one block's limits, so a lie costs
at most one more invalid block. Drafting stops at three quarters of a block, which leaves the rest to the pool's fair order.

4+4 validators on a shared 32-core machine, 500,000 accounts, 25,000/s from Osprey for 24 s, so about 300,000 transactions per block. One commit
was built with and without `draftProposals`, and each ran twice, alternately.

| | Without | With |
|---|---|---|
| Osprey, slowest slot to commit | 284 ms, 268 ms | 42 ms, 67 ms |
| Kestrel, slowest slot to commit | 158 ms, 166 ms | 176 ms, 188 ms |
| CPU per transfer on an Osprey validator | 18 µs, 18 µs | 20 µs, 19 µs |
| p99 until the credit | 14.01 s, 13.99 s | 14.04 s, 14.06 s |

The source commits five times sooner, for 1 to 2 µs more per transfer. The credit gains nothing at this rate, because both builds reach Kestrel's
next slot, and it was even 0.05 s later; we did not find out why Kestrel was slower. The change should pay where a block would otherwise miss that
slot, as at 100,000/s, but that was not measured. Deliveries still execute after the destination's slot.
