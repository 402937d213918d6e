# Signature verification

## Problem

Every validator checks every transfer's signature. In a CPU profile at 30,000 transfers/s that is 61%
of a source validator: 19 of 32 µs per transfer. Point decompression is 28% and the multiscalar
multiplication 24%.

## Options

µs per signature on one core, Zipf senders, range of three alternating runs on a busy 32-core AMD EPYC
(`go test ./internal/batchverify -run '^$' -bench . -cpu 1`):

| Batch size | 1 | 16 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|
| curve25519-voi's `BatchVerifier` (commit 0f06cc5) | 57-62 | 25-28 | 22-25 | 19-23 | 18-22 | 16-20 |
| the same equation, one term per distinct signer | 45-51 | 26-30 | 25-27 | 19-22 | 16-18 | 14-16 |

- **Batching** gains the most, about 3 times. Requests and peers' bundles therefore share batches, and
  wait up to 4 ms for each other. All validators flush at the same instants, so that 20 small bundles
  make one batch.
- **Merging a signer's terms** gains another 13 to 19% at 1,024. It was expected to help small batches
  too and does not: it is 2 to 10% slower at 16 and 64. In the whole-pool benchmarks
  (`BenchmarkSubmit`, `BenchmarkReceive`) the difference was within the noise: 20-31 µs before and
  17-31 µs after. It is kept because batches are large exactly when CPU is scarce. The cost is 70 lines
  that must agree with ZIP-215, so they are fuzzed against single verification and tested with every
  small-order encoding.
- **Batches of 4,096** would gain 2 µs more, but take 60 ms on one core, which a bundle sent just before
  a slot cannot afford.

## Headroom

The library's field arithmetic is scalar for decompression and AVX2 for the multiplication. An AVX-512
IFMA implementation could process eight points at once. It was not tried: it would be new assembly on
which consensus depends, and the validator is already well under its target of 60 µs.
