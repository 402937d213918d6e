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
  17-31 µs after. Release 0.1.0 (`d6c8133`) has it. It was then deleted, because 70 lines that must agree
  with ZIP-215 bought no gain outside the noise.
- **Batches of 4,096** would gain 2 µs more, but take 60 ms on one core, which a bundle sent just before
  a slot cannot afford.

## AVX-512 IFMA: built, measured and removed

No maintained Go library has ZIP-215 batches on IFMA, so one was written: 858 lines of generated assembly and about 750 of Go.
Commit `3f7dbea` is the last that has it. Decompression held one point per lane. The multiscalar multiplication was
Pippenger's method with one window of the scalar per lane, so that no two lanes wrote one bucket, and buckets moved by 8 by 8
transposes instead of gathers. The library decided every failed batch. Tests compared it with the library on every small-order and
non-canonical encoding, at the limb bounds and by fuzzing, and a line-by-line review found nothing.

The rule, set beforehand, was to keep assembly on which consensus depends only if it halves a validator's CPU.

| Measurement | Library | IFMA | Ratio |
|---|---|---|---|
| µs per signature in batches of 1,024, three alternating runs on a busy machine | 11.9 to 18.7 | 2.6 to 4.2 | 0.22 to 0.24 |
| The same in batches of 64 | 17.8 to 26.5 | 4.5 to 6.9 | 0.24 to 0.29 |
| µs per transfer on a Kestrel validator at 20,000/s, all on one 8-core machine, three alternating runs | 33.8 to 36.3 | 20.0 to 21.9 | 0.59 to 0.62 |
| The same in `ceiling_100k` on separate machines, Kestrel / Osprey, one run each | 36.6 / 40.7 | 22.5 / 24.1 | 0.61 / 0.59 |
| p99 of that run (s) | 14.89 / 14.91 | 14.76 / 14.78 | |

It saves 40%, not half, because the work besides the signature is 17 µs. It was therefore removed. That costs capacity:
180,000/s held a p99 of 16 s with it ([capacity.md](capacity.md)), and without it needs 7 of 8 cores. It would meet the rule if that
other work fell to about 9 µs. Reverting the commit "Remove the AVX-512 IFMA verifier" restores it.

Within the verifier, scalars from filippo.io/edwards25519 in place of curve25519-voi's were faster in two of three runs (2.6 and
3.1 µs against 3.3 and 3.6) and slower in one.

## IFMA measured again

After the changes in [validator-cpu.md](validator-cpu.md), one commit ran with and without the verifier, alternating. The load was
`ceiling_one_machine.json` with 24 s per direction, on a shared 32-core AMD EPYC machine. Pairs of figures are Kestrel / Osprey.

| Pair | Library (µs) | IFMA (µs) | Ratio | Library p99 (s) | IFMA p99 (s) |
|---|---|---|---|---|---|
| 1 | 24.8 / 25.4 | 12.6 / 12.7 | 0.508 / 0.501 | 15.27 / 14.32 | 14.79 / 14.42 |
| 2 | 22.1 / 23.8 | 13.7 / 13.4 | 0.619 / 0.563 | 14.96 / 14.66 | 15.05 / 14.31 |
| 3 | 23.8 / 24.5 | 13.2 / 14.4 | 0.554 / 0.585 | 14.95 / 14.28 | 14.76 / 14.32 |

The median ratio is above 0.50, so the verifier stays out. In these runs it had one term per distinct signer and summed scalars with
`math/big`. That passed its differential tests, and its gain in the benchmark was within the noise.

## IFMA restored

The threshold of one half was a guess, and 24 to 13 µs is plainly better for operators, so release 0.3.0 has the reviewed verifier of `3f7dbea`,
without the merged terms. A wrong processor is the remaining risk. Each process therefore tests the verifier when it starts, with valid and altered batches
of every window size, and uses the library if that fails or `PROOFRELAY_DISABLE_IFMA` is set. An environment variable was chosen over a key in
`validator.toml` because gateways use the same package and have no configuration file.
