# Compact blocks or full bodies

## Problem

CometBFT gossips a block's parts along every link, and logs each copy. With 21 validators a node handles a block about 15 times, after the
slot has begun. At 3,000/s each way an Osprey block is about 8 MB, although every validator already holds nearly all of it in its pools.

## Options

Both are built. `block_bodies` selects what a proposer emits, and every validator accepts both.

- **`inline`**: the bodies are in the block, with tuned gossip. It is the default of the `baseline` commit, `a6ca786`. It needs no
  availability protocol, because a finalized block is self-contained.
- **`compact`**: the block names each body by digest and size. A validator fetches what it lacks, and prevotes only once all bodies are durable. It needs a
  fetch path for block sync and replay, and a timeout for a proposer that withholds a body.

## Measurement

The scenarios `bodies_compact` and `bodies_inline` at `bfe37ed`, one run each: 21+21 validators on separate 2-core machines in three sites with
80 ms round trips, and 3,000/s in both directions at once. One validator of each ledger is killed halfway.

| | `inline` | `compact` |
|---|---|---|
| p50 / p99 with all validators | 12.00 / 25.05 s | 9.08 / 15.73 s |
| p50 / p99 with one failed | 11.60 / 18.21 s | 8.70 / 14.54 s |
| Osprey slot to decision, mean | 2,630 ms | 493 ms |
| Kestrel slot to decision, mean | 520 ms | 250 ms |
| Header delay | 2 blocks | 1 block |
| Osprey validator: CPU, peak memory, disk | 43 s, 812 MB, 312 MB | 32 s, 544 MB, 94 MB |

The first half was slower than the half with a failed node in both runs. We did not find out why. These runs precede the proposal preview, so the
difference is that of compact blocks alone. They were not repeated: the gap is several times the difference between the halves of the compact run.

On one machine with 7 validators, `inline` looked adequate (p99 under 15 s on a busy machine), because loopback hides the copies.

## Decision

`compact` is the default. It passed a withheld body (`test/faults`), block sync and pruning (`validator_faults`, `growth`), and a power loss of
each whole ledger ([machine-faults.md](machine-faults.md)).

Proposing `inline` blocks was later removed. Commit `d6c8133` is the last release that has it. Validators still accept such blocks, and
`block_bodies` still loads without effect.
