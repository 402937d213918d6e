# Balances: a persistent trie of encoded buckets

## Problem

A validator must hold 5 million accounts within 1.5 GB, prove a balance or its absence, and apply up to 1.2 million
transfers in one block. It executes proposals that may be abandoned, while queries and the checkpoint writer read older
states.

All figures are from `go test ./internal/ledger/bank -run '^$' -bench . -cpu 8` on a shared 32-core AMD EPYC machine. Other
jobs were running (load average 25 to 125), so trust the ratios more than the times. Ranges cover three alternating
runs. A payment is one debit and one credit.

## Options

| Structure | Accounts | Heap | 36,000 uniform payments, with the root |
|---|---|---|---|
| IAVL v1.2.9, in memory, never saved, one goroutine (its API allows no more) | 1 million | 440 MB | 1,243 to 2,070 ms |
| Trie, up to 8 accounts per leaf | 5 million | 404 MB | 46 to 53 ms |
| **Trie, up to 16** | 5 million | 332 MB | 46 to 52 ms |
| Trie, up to 32 | 5 million | 299 MB | 51 to 58 ms |

IAVL was measured by a program outside this repository. At 440 bytes per account it alone would exceed the memory
limit. The leaf size matters less than expected: 16 is as fast as 8 in less memory, and 32 saves 33 MB for about 10% of
the time.

A flat table with a Merkle tree over pages of densely indexed entries was the first idea, and was not built. Its root
depends on the order in which accounts appeared, it cannot prove that an account is absent, and its address-to-index
map would need versions of its own for abandoned proposals.

Building 5 million accounts takes 0.89 to 0.91 s. In single runs, loading their 247 MB snapshot took 0.78 s, and a proof
took 2.1 µs and had 1,174 bytes.

## Where a block's time goes

Hashing was the expected limit, but it parallelizes. The real limit is memory latency: a debit walks about 19 nodes and
scans a leaf, and most of those loads miss the cache. Credits are therefore blind deltas that the commit merges, and only
debits read the trie.

| 1.2 million payments | Uniform | Zipf (s = 1.1) |
|---|---|---|
| Debits and credits on one goroutine | 4,528 to 4,892 ms | 1,275 to 1,330 ms |
| The same, after reading all senders in parallel (one run, in which the row above took 3,942 and 1,119 ms) | 1,825 ms | 669 ms |
| **Debits and credits in parallel, by first address byte** (grouping not timed) | 520 to 535 ms | 192 to 200 ms |
| of which the commit: sort, merge and hash | 291 to 319 ms | 116 to 123 ms |

The parallel prefetch (commit `b6aeecc` has it with its benchmark) was supposed to be enough. It was not: the overlay of
such a block does not fit in the cache either, so the sequential pass still missed on every lookup. The ledger now
divides a block's work by first address byte, and the prefetch is gone.

A later directory of the first 16 levels shortens that walk; [block-execution.md](block-execution.md) has its figures.

## Costs

- A block copies every leaf that it touches. A uniform block of 1.2 million payments replaces nearly the whole trie, so
  each state that is still referenced can then hold up to another 330 MB.
- The trie has no path compression. Paying 17 addresses that differ only in their last bits creates a chain of up to
  about 140 extra nodes (11 KB), and proofs for those addresses grow to about 5 KB. Proofs of other accounts are not
  affected, and the verifier stays one loop.
  This became an attack on memory; see [balance-trie-path-compression.md](balance-trie-path-compression.md).
