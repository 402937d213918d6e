# A source validator's CPU besides signatures

## Problem

The target is 15 µs per transfer. At 100,000/s the library's signature check alone is 13.8 µs, and the other work was 10.3 µs:
garbage collection 1.5, the balance trie's commit 1.3, debits 1.0, parsing 0.9, and many smaller parts. At 30,000/s the two were
16.6 and 10.9 µs.

Runs have 7+7 validators on one 32-core AMD EPYC machine that other work shared, with load averages from 4 to 350.

## Changes

Profile figures are µs per transfer in the changed function, on one Kestrel validator at 100,000/s. There are two runs before and
two after all changes, one of them with huge pages, and they did not alternate. Benchmarks alternated twice.

| Change | Profile before | Profile after | Benchmark |
|---|---|---|---|
| A loaded heap may triple, within the same 2 GB | 1.46, 1.52 | 0.92, 1.03 | Reverted: `hostile_customers` took 2.38 GB with it, above its bound of 2 GB, and 1.07 GB without. |
| Prefetch trie paths in a commit | 1.34, 1.15 | 0.88, 0.90 | `BenchmarkBlock/zipf/send`: within the noise |
| Prefetch a shard's transactions | 1.04, 1.18 | 0.92, 1.00 | the same |
| Decode channel 0 once per state | 0.33, 0.46 | 0.19, 0.15 | `admit`: 0.96 to 0.82 µs |
| Prefetch the pool's hash slots and a request's balances (includes the row above) | 2.06, 2.55 | 1.48, 1.57 | |
| Decode a bundle's transfers into reused memory | 0.86, 0.88 | 0.51, 0.75 | `prepare_bundles`: 3 allocations to 0.04, 391 bytes to 232, 4% less time |
| Counting sort of index entries | 0.14, 0.11 | 0.03, 0.03 | `BenchmarkSortEntries`: 144 to 25 ns |
| A bundle's remainder joins its batch of 1,024 signatures | 13.8 | 13.8, 15.4 | |

The last shows no gain. It removes a second batch and a 4 ms wait per bundle. Bundles average 980 transactions at 100,000/s and 620
at 30,000/s, so batches were already large.

## Tried and dropped

- **Huge pages** by `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap: 27.8 / 25.4 µs against 24.0 / 27.0 without (Kestrel / Osprey,
  one run each on the busy machine). Whether the kernel granted them was not checked.
- **A `fallbackBatchSize` of 64.** With 1, 4, 16 and 64 forgeries in 1,024 signatures, `BenchmarkBatchWithForgeries` gave medians
  of 35, 37, 65 and 61 µs per signature, against 40, 44, 52 and 75 with 32. Neither is faster throughout, so it stays 32.

## A profile with the IFMA verifier

At 300,000/s a source validator reported 27 / 35 µs per transfer, where 13 was expected. The guess was that those machines lacked IFMA. They were not checked, but a
machine that has it reported the same: 29 / 29 and 30 / 34 µs (Kestrel / Osprey) in two runs. Those had 2+2 validators, 3 million accounts and 80,000/s for 24 s
each way, with their data in memory, on a 32-core AMD EPYC machine that other work shared. Each validator served half of the requests, not a seventh.

The table has one Kestrel validator's CPU samples in the second run, during part of the load from Kestrel.

| Work | Share |
|---|---|
| Signature verification | 21% |
| API handlers, of which `Pool.Submit` is 12% | 17% |
| Garbage collection, background marking | 10% |
| Executing transactions | 9% |
| The balance trie's commit | 7% |
| Reading and admitting peers' bundles | 7% |
| Building batches | 4% |

No function has more than 6% by itself, so halving the total needs changes in several of these.

## Ratios to earlier commits

Four commits ran in turn, three times each, on one 8-core machine with IFMA: 4+4 validators, 8 relayers, a million accounts, and 12,000/s from Kestrel for 12 s.
Each used its own harness. The run is short and slow, so its cost per transfer is not comparable with the figures above.

| Commit | CPU per transfer on a source validator, µs | Median of `deea194` over this median | p99, s |
|---|---|---|---|
| `a6ca786` | 70.0, 67.8, 63.4 | 0.73 | 14.10 to 14.13 |
| `d6c8133` | 59.5, 55.9, 58.0 | 0.85 | 14.01 to 14.05 |
| `62c73d3` | 59.4, 61.1, 59.0 | 0.83 | 14.08 to 14.09 |
| `deea194` | 49.2, 50.1, 48.1 | | 14.00 to 14.03 |

The target was half of `d6c8133`. The 10 µs gained on `62c73d3` are about what IFMA saves. Higher rates are [below](#ratios-at-higher-rates).

## Hashing in vector lanes

With 7+7 validators at 100,000/s, the API is only 4% of a source validator, and SHA-256 and SHA-512 are 11%, in short messages hashed one at a time. Package
`batchhash` hashes 16 or 8 at once with AVX-512. In three runs of `BenchmarkHashMessage`, two blocks took 53 to 67 ns instead of 161 to 173 with SHA-256,
and 97 to 108 ns instead of 463 to 581 with SHA-512.

The machine had a load average above 100, so consecutive runs were not comparable. One network therefore ran a different build on each validator, under the same load at the same time.
That also shows that all builds compute the same blocks. The table has CPU seconds for 2.4 million transfers, from one run. Each row adds to the previous one.

| Build | Kestrel / Osprey as the source | Mean gain | Kept |
|---|---|---|---|
| Unchanged, two validators | 38.8 / 35.4, and 38.5 / 35.3 | | |
| `MADV_COLLAPSE` on the resident heap, every second | 39.1 / 36.0 | -1% | No |
| Merkle nodes and signature challenges in lanes (`99e57c4`) | 36.7 / 34.0 | 6% | Yes |
| One accumulator per column of a field product | 35.8 / 33.4 | 2% | No |
| The trie's nodes in lanes (`d8f2989`) | 36.1 / 34.0 | -1% | Yes |
| A bundle's digest once instead of twice, IDs in lanes (`c8ba6c3`), and prefetched credits | 36.1 / 32.7 | 2% | Without the prefetch |

- Only the 6% is clearly outside the noise. The other two were kept for their profiles: between the second row and the last, `mergeSubtree` fell from 3.0 to 2.7 s and `admitBundle` from 4.2 to 3.6 s.
- This time the kernel did grant huge pages, for 74 to 86% of the resident memory. Collapsing cost 1.35 s, which is about what they saved.
- The single accumulator gave 2.7 to 3.2 µs per signature against 2.9 to 3.7 in three alternating runs. That does not justify changing reviewed assembly.
- Prefetched credits gave 0.82 to 0.99 µs per delivery against 0.93 to 1.06.

## Ratios at higher rates

7+7 validators on one machine, each commit with its own harness. The figures are µs per transfer on a Kestrel validator.

| Load | IFMA | `d6c8133` | With `batchhash` | Ratio |
|---|---|---|---|---|
| 30,000/s for 22 s; both commits at once on 10 cores each, then with the cores exchanged | Yes | 27.6, 27.2 | 17.7, 17.0 | 0.63 |
| 100,000/s for 22 s, alternating on 32 idle cores, with the dropped changes too | No | 37, 31, 31 | 37, 35, 35 | 1.13 |
| `ceiling_one_machine`, alternating on 32 idle cores | No | 36.3, 33.9, 32.7 | 34.1, 34.0, 36.0 | 1.01 |
| The same runs, on an Osprey validator | No | 34.6, 33.0, 32.6 | 39.0, 39.0, 35.2 | 1.18 |

**The target of 0.5 is missed.** Without IFMA nothing is gained: neither vector path runs, and `d6c8133` merged a signer's terms.

## The remaining gap

The last build of the mixed network took 15.0 µs per transfer on Kestrel.

| Work | µs | What bounds it |
|---|---|---|
| Signatures | 4.5 | The verifier alone takes 2.7 to 3.7 µs on that machine. |
| Parsing, checking and reserving peers' bundles | 2.2 | Cache misses in the trie and the pool's tables |
| Garbage collection | 1.4 | About 2 KB allocated per transfer, and a trie that every cycle marks |
| The trie's commit | 1.1 | Cache misses and copied leaves |
| Debits | 1.1 | A second lookup of each sender |
| Batches and events | 0.9 | Encoding and hashing |
| API | 0.8 | |
| Storage, network, scheduling, the dropped collapsing and the rest | 3.0 | |

Going from 0.63 to 0.5 means removing a fifth, which is more than any row but the signatures. Not tried: merging a signer's terms, reusing the pool's lookup in execution,
and a trie without pointers. A pool with several locks would remove no work.
