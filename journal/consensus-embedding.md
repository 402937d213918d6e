# Embedding CometBFT from its components

## Problem

The ledger needs blocks on a fixed schedule, a cheap dead proposer, and control over when a returning validator signs. Reading
CometBFT v0.40.1's `node` package showed obstacles to each: block sync decides by itself when consensus starts, a lost peer is
redialed after 5 to 8 s, a snapshot can be installed only into empty stores, and one `timeout_propose` serves live and dead
proposers alike.

## Decision

`internal/validator/consensus` assembles the unmodified state machine, reactor, block executor, stores and peer switch. Block
sync, snapshots, redialing and timeouts are ours. The cost is that code, and a dependence on more of CometBFT's exported API than
`node.NewNode`; an upgrade needs this package's tests.

- **Timeouts** come from our own `TimeoutTicker`. Rewriting `TimeoutCommit` inside `Commit` would hold the cadence too, but it
  would judge the next proposer up to 12 s before its turn. The ticker's message type is unexported, so a type parameter names it.
- **Proposer priorities** are in no header hash, so a peer could serve a valid snapshot with a false proposer schedule. The state
  roots are in the trailer, which leaves `AppHash` free to commit to the priorities.
- **The write-ahead log** gets no end-of-height marker from block sync. A crash in the next height would then skip the replay and
  lose the lock. The log is rewritten with the marker before each start, which also removes a torn tail.
- **Evidence** is counted and logged, and is not put into blocks: there is no stake to slash.

## Measurements

21 validators, 2 s blocks, compact bodies, 20 transfers/s, on one 32-core AMD EPYC machine that other work kept at a load average
of 18 to 225. Runs alternate. Compare rows; the absolute times are noisy.

### Pushing messages instead of polling

CometBFT polls for something to send in two goroutines per peer. Three runs of 16 s each:

| Variant | Slot to commit, mean (ms) | CPU per validator (s) | Peak resident (MB) |
|---|---|---|---|
| poll every 50 ms | 87, 79, 71 | 3.8, 3.2, 3.8 | 143, 142, 138 |
| poll every 10 ms | 43, 65, 48 | 4.9, 3.8, 4.1 | 177, 182, 173 |
| push own proposal and votes, poll every 50 ms (chosen) | 31, 41, 38 | 3.8, 3.2, 3.2 | 143, 141, 141 |

The push by itself halves the time at no CPU cost. A message that it misses, as when a peer is a round behind, waits for the slower poll.

### Skipping an absent proposer

6 of 21 validators killed, one run of 44 s each. The destination had 1 s blocks, so the floor of p99 is 3 s.

| Variant | Slot to commit, mean / p99 (ms) | Credit p99 (s) |
|---|---|---|
| 3 s timeout for every proposer | 1,404 / 7,076 | 9.59 |
| 20 ms for a disconnected or silent proposer (chosen) | 48 / 115 | 3.01 |

A short timeout for everyone was not an option: a live proposer took up to 2.8 s for 1.2 million transfers on 8 cores. That was too
close to 3 s, so a live proposer now gets half the block interval if that is longer.
