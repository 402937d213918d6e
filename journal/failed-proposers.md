# What a failed proposer costs

## Problem

The slowest transfer takes 14 s without faults, and every second by which a block is late adds to that. A killed proposer closes its
connections, and is skipped at once. A paused or partitioned one counted as present until its last tip answer was 2.5 s old. One that answers
but sends no valid block cost half the block interval, which is 6 s on Osprey.

## Options

| Option | Result |
|---|---|
| More frequent tip queries | Not built. They are quadratic in the validators, and a large part of the idle CPU. |
| Ping only the next proposer, from 1 s before its slot | Chosen. The timeout is 0.5 s plus twice the recent peak round trip, so overload does not skip honest proposers. |
| A propose timeout from past blocks' durations | Not built. A slow proposer could raise it, and the first block of a burst would miss it. |
| A propose timeout from the local pools: 1 s plus 10 µs per pending operation | Chosen. It doubles every second round, up to the old value. |

## Measurements

Four validators without load on a shared machine, with 4 s slots. One was paused 0.1 s before each of four slots. In one of three alternating
runs of each build it never had its turn.

| Slot to decision with the proposer paused | Runs |
|---|---|
| `d6c8133` | 1.97 s, 2.05 s |
| With pings | 0.60 s, 0.63 s |

The fitted timeout is 1.4 s for 36,000 pending transactions. Only a test on virtual time covers it. A proposer that waits for that timeout and
then withholds a body still adds 2 s, and a second one in the same height 4 s.

One run of 7+7 validators at 3,000/s killed, paused and partitioned one validator of each ledger in turn. p99 was 13.96 s from Kestrel and 14.01 s
from Osprey, and p99.9 at most 14.43 s. The maxima were 14.79 s and 20.99 s. The run's client resubmitted 9 of 300,930 transfers, which probably
explains the latter: a validator that is cut off just after accepting a transaction cannot pass it on.

## After a crash of the whole ledger

The same four validators were killed, and started 3 s, 3 s and 1.5 s before a slot. Each time the block came 0.06 s after that slot. Replay is
what remains, so a checkpoint is now due after at most 200,000 operations instead of a million, unless the state has more entries than that.
That change was not measured on a slow disk.
