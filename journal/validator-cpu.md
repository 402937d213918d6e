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
