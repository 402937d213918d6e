# Keeping new traffic on time while a backlog drains

## Problem

An independent tester (a model) measured release 0.3.0: new transfers had a p99 of 34 s behind 3 million waiting ones, and of 33 s beside 9 million
refunds on busy processors, where blocks of 1.44 million refunds took 5 s. A relayer used 0.15 cores per million pending packets while its destination was down.

## Limits

At the default 40,000 transactions a second, each relay lane holds 1.44 million packets per block.

| Case | Limit |
|---|---|
| 3 million waiting, and 30,000/s arriving | 4.1 million packets are three Osprey blocks: 24 s after the first slot that follows the repair |
| 10.8 million waiting | Eight Osprey blocks: 84 s after that slot |
| 9 million refunds | Seven Kestrel blocks by the lane. At 2 µs each, a full lane takes 2.9 s of CPU time, and the slot is 2 s. |
| New traffic within 17 s | A Kestrel block may be one slot late at most, and an Osprey block 3 s. |

## Causes, and what changed

These were found by reading the path of a new batch. Each of the first five has a deterministic test.

| Stage | Cause | Change |
|---|---|---|
| Proposer | Recent batches had a quarter of the lane, 360,000 packets, but 18 s at 30,000/s are 540,000. The rest aged, and went to the end of the backlog. | Half of the lane, which holds all of them at the source's limit |
| Proposer | A lane is a validity limit, and says nothing about time. | A budget of packets, from the proposer's own execution times |
| Pool | During a halt, batches aged inside the reserve and kept it full. | A newer header evicts them. |
| Gossip | A restarted validator fetched the oldest batches first. | Two queues |
| Gateway | Its table holds 128 MB, and a full pool more. Each evicted delivery was requested again, and evicted the next. | It remembers for one interval that a validator has pooled an evicted delivery. |
| Relayer | A batch was recent for 2 source blocks, against 9 in the pool. A full pool was offered the whole backlog twice a second. | The pool's definition; a refusal pauses the backlog's class. |
| Relayer | Every chunk dialed every endpoint of an unreachable ledger. | Only the observer retries. |
| Execution | Refunds were parsed in series. Their event entries, 136 bytes each, were copied as a slice grew. With a flow limit, each refund copied the flow history. | Tallies on all cores, compact entries, and one copy per batch |

## Options for the budget

Only the last was built.

| Option | Assessment |
|---|---|
| Smaller lanes | A ledger rule, and idle validators would drain a backlog more slowly too. On idle cores, 6 million refunds took 10 s and delayed nothing. |
| A deadline inside the execution | Most of the time is spent after the selection, in the trie. The preview also needs the selection before any execution. |
| Feedback from the time between slot and commit | A withholding proposer or a long round trip would lower everyone's budget, although neither depends on the block's size. |
| The measured execution time per packet | It needs no setting, and no peer can influence it. Syncs and votes are not measured, so the budget is only a sixth of the interval. |

The budget has a floor of 200,000 packets, because voters, those of release 0.3.0 included, reject a block that omits part of a smaller pool.
Batches within 25 blocks of their timeout ignore it. The first large block after a start assumes 1 µs per packet, so on slower processors that one is late.

## Results

The machine was shared with seven other jobs, at a load average of about 100. Latencies are from one run each, and the runs did not have the same competition.

`BenchmarkBlock/zipf` on four cores, in CPU nanoseconds per packet, from two alternating pairs of runs:

| Stage | Before | Parallel tallies and compact entries | Also one denom string per batch, and no map write per refund |
|---|---|---|---|
| Refund | 2,039, 1,781; then 1,983, 2,424 | 1,424, 1,495 | 1,216, 1,410 |
| Bytes allocated per refund | 1,293 | 348 | 345 |
| Parsing a delivery | 553, 492 | | 467, 458 |

In the one pair without competition for those cores, the first change cut a refund's wall time from 1,155 to 417 ns. Executing a delivery did not change,
at about 1,050 ns. Its profile is the balance trie and the credits, in which no headroom was found. An acknowledgement costs 15 ns.

| Run | Before | After |
|---|---|---|
| Relayer CPU with 1 million packets and its only destination validator killed, over 30 s | 0.047 cores | 0.006 cores |
| 3 million waiting, then 10,000/s; 2+4 validators and two gateways on 12 cores: recovery | 20.0 s | 19.6 s |
| The same: p99 of new transfers, in the same and in the other direction | 18.6 s, 17.9 s | 17.3 s, 14.0 s |
| The same: CPU time per relayer | 15.4 s | 4.4 s |
| 3.8 million refunds at once; 4+1 validators on 12 cores: Kestrel's p99 from slot to commit | 4.19 s | 0.54 s |
| The same: p99 of new transfers from Kestrel and from Osprey | 17.8 s, 13.9 s | 14.0 s, 14.1 s |
| The same: time until the last refund | 14.4 s | 24.2 s |
| 2.5 million waiting, then 30,000/s; otherwise as the first halt: recovery, and p99 of new transfers | Not run | 19.4 s, **25.7 s** |

The last run misses its target before relaying begins. Of its new transfers, 86% missed their slot on the source, and the p99 until saved was 12.1 s over the whole
run, with 117,000 refusals for overload. Kestrel's blocks were on time, and the same gateways had passed 34,000/s during the halt without a missed slot. In the run at
10,000/s, 8% missed their slot. The suspected cause was that gateways shed submissions while they download and index the catch-up blocks. It was [the validators' overload signal](halt-read-as-overload.md).

The scenario gains were not measured for each change by itself.

## The refund's latency

With 3,000 transfers a second each way, 4+4 validators and three gateways, refunds to Kestrel had a p99 of 2.03 s after Osprey's block at the timeout. The target is 3 s.

Refunds to Osprey first had a p99 of 20.2 s against 13 s. Their timeouts of 1 to 14 s mostly passed before Osprey's next block had saved them, and a packet
cannot be refunded in the block that creates it. The limit for those is one block after the save. With timeouts of 12 to 13 s, at 1,000 transfers a second,
12 transfers expired and had at most 10.1 s. `scenarios/refund_peak.json` uses those timeouts.
