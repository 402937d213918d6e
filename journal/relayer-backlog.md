# Relaying a backlog with bounded memory

## Problem

One new relayer must settle 5 million packets, half of them expired, in 5 minutes and 500 MB, while
new transfers keep landing. Their bodies are about 280 MB, and their timeout heights alone are 40 MB
per listing, of which several are alive at once.

## Design

Only this design was built. It met the target by a wide margin, so no part was measured by itself.

- A listed batch is reduced on arrival to a step function from destination height to the number of
  expired packets. That one function decides whether a delivery credits anything, how much a timeout
  refunds, and how urgent the batch is, for both channel orderings. Usually it has one or two steps.
- Bodies exist only inside a transfer: at most 12 delivery chunks of 1 MiB per ledger. Expired batches
  are never downloaded.
- New batches, old batches, settlements and repeated offers have separate concurrency limits. A single
  queue ordered by urgency would put new batches, which have the latest timeouts, last.
- A listing stops at about 30,000 batches, and the window then cycles. It moves only after three
  consecutive partial listings, or one validator could send the relayer to an empty window.

## Result

One run on a shared 32-core machine: 4+4 validators, inline bodies, 5.06 million packets in 4,900
batches.

| Step | Time after the relayer's start |
|---|---|
| 2,480 timeouts pooled | about 0.3 s |
| 1,840 deliveries pooled, at 1,750 per second; the pool is full | about 1.3 s |
| 2.53 million packets refunded, in two Kestrel blocks | 4.4 s |
| 2.53 million packets credited, in three Osprey blocks of about 840 batches | 29.1 s |

The relayer used 6.8 s of CPU and 107 MB. It is not the limit: it waited for Osprey's blocks, whose
inline size limit decides the time. New Kestrel transfers were pooled within a block of their source
block, but blocks then took deliveries oldest first, so their p99 was 28.7 s. The other direction kept its
p99 of 14.0 s.

## New transfers behind a backlog

At full size, new transfers had a p99 of 46 s. Three things held them back. Without the fix for any one
of them, `TestNewTransfersAreCreditedInTheNextSlotWhileABacklogDrains` fails.

| Cause | Fix |
|---|---|
| The proposer filled the lane oldest first | A quarter for recent batches, a quarter for the oldest, the rest by earliest timeout |
| A full pool refused every batch | A higher limit for recent batches; offers and announcements carry the source height |
| Above 30,000 batches, the relayer's window omitted new ones | A second listing with `min_source_height` |

Options that were considered and not built:

- Earliest timeout first alone puts new batches last, and lets short timeouts starve old ones.
- A separate pool section for recent batches needs a rule for batches that age in it. Two limits on one
  section keep a strict bound without one.
- Evicting old batches for new ones wastes their upload, and makes validators' pools differ.

One run each, on 4 cores: 1+4 validators, 3.2 million packets of which half expired, then 500/s each way.

| | Before | After |
|---|---|---|
| New transfers behind the backlog, p50 / p99 | 15.9 / 27.7 s | 9.7 / 16.8 s |
| Other direction, p99 | 14.2 s | 14.1 s |
| Backlog credited or refunded | 27.9 s | 28.0 s |

The floor is 13.9 s. On these cores, the slowest blocks of both ledgers took 1.6 to 2.0 s to finalize.

On synthetic full batches, the selection costs the proposer 0.06 ms when 1.2 million packets fit the lane,
and 12 to 13 ms for a full pool of 2.25 million.

## Other runs

Single runs on the same machine, over loopback.

| Run | Result |
|---|---|
| `proofrelay-bench run --scenario scenarios/header_lag.json` | 17,615 refunds; recovery 5.8 s after the last pause; the honest relayer used 2.3 s of CPU and 92 MB |
| Idle, in `go test ./internal/relayer -run Idle -v` | 8 requests per second over both ledgers |
