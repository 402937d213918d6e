# A halt of the destination was read as an overload of the source

## Problem

After a halt of Osprey with 2.5 million transfers waiting, 30,000 new ones a second had a p99 of 25.7 s, and 86% missed their slot on Kestrel
([catch-up-budget.md](catch-up-budget.md)). The first guess was that gateways shed submissions while they index the catch-up blocks. It was wrong.

Metrics scraped every 2 s showed that Kestrel's validators refused them, with the limits `block_delay` and `capacity`. Their `mempool_rate_limit` fell from
40,000 to 5,000 at the repair, and was 25,300 for the following Osprey interval. Both values come from the [overload signal](one-overload-signal.md), which
multiplies the source's rate by the target delay and divides it by the delay of the destination's block.

- The halt ended 7 s after a slot, which read as a block that 34,000/s had made 7 s late. The window of earlier samples did not help, because they were from
  before the load, and an idle block estimates a rate of 0.
- The next block delivered a full lane of the backlog in half a second. All of that time was charged to the 12,000/s that the first limit had let through.

The second fault does not need an outage or a slow machine, because the catch-up budget allows Osprey 2 s of execution and the target delay is 1 s.
A ledger's own limit had it too, for old deliveries and refunds.

## Options

| Option | Assessment |
|---|---|
| No limit while the source has a backlog | A destination that is too slow causes a backlog, so this would end the limit when it is needed. |
| A catch-up budget below the target delay | It halves the speed of every recovery, and the halt's own header remains. |
| Count all delivered packets as a ledger's own work | With load in both directions, the destination would never lower its rate, and the source would bear the whole reduction. |
| No sample for the first header after a stall, and each delay divided by the work that its block did | Chosen. The others were not built. |

A stall is a loss of at least the longer block interval between two headers. Two in a row are sampled, so a destination whose blocks always overrun still limits its source.
The work of the destination's block is the number of packets that the source then acknowledges. A ledger's own work includes its refunds and the deliveries that are not recent.
That correction only raises a limit.

The first version corrected the sample as the acknowledgements arrived. On a busy machine they took three Kestrel blocks, with limits of 16,300 and 30,400
meanwhile. While more than two intervals' transfers are unsettled, the sample now waits for half an interval.

## Results

Each row is one run of 2+4 validators and two gateways on 12 cores of a shared machine. The runs did not have the same competition.

| Version | Load average | New transfers: p99, maximum | Missed source slots of 779,000 | Refusals |
|---|---|---|---|---|
| Before | about 90 | 19.4 s, 22.2 s | 617,000 | 114,000 |
| Stalls skipped, and delays divided by the work | up to 320 | 17.4 s, 17.8 s | 78,000 | 16,000 |
| Also waiting for the acknowledgements | about 300 | 17.2 s, 17.5 s | 225,000 | 31,000 |
| The same, later | about 60 | 14.2 s, 14.5 s | 0 | 0 |
| Before, again | about 30 | 15.4 s, 16.0 s | 170,000 | 82,000 |
| The final version, again | about 30 | 14.4 s, 14.6 s | 0 | 0 |

In the second and third runs a test suite competed for the cores, and Kestrel's own blocks were up to 0.9 s late. The limit never fell in the last two runs of
the final version. The three changes were not measured each by itself, and the overload runs of [one-overload-signal.md](one-overload-signal.md) were not repeated.

`halt_with_crowd` with a third of its wallets, all of its batches, 4+7 validators and three gateways met every target in one run of the final version:
the crowd's p99 was 14.1 s and its maximum 14.6 s, at 4.2 requests per wallet. A mistaken variant killed all of Osprey's validators, and took 12.8 requests,
because gateways have no evidence of a halt while every validator is silent.

## What remains in `halt_with_crowd`

At full size and before this change, the crowd's p99 was 19.4 s in a run without competition, and 24.8 and 42.2 s in two with it. The target is 17 s.
One run of the final version with 60% of the wallets on 12 cores had a p99 of 15.5 s and a maximum of 36.8 s. There, no validator refused anything, and no
gateway refused a submission or a watch for overload. The three gateways closed 75,000 new connections at their `accept_queue` limit, nearly all in the
ten seconds after the first full catch-up block. That is about ten times the new wallets of that time, so most were probes and retries.
The likely cause is that stranded wallets start probes while their results queue behind the burst. [Counting them](slow-wallets-blame-gateways.md) later confirmed that.
