# Version 2 against earlier commits

## Method

`scenarios/compare_commits.json` (30,000/s, 7+7 validators) on idle 32-core AMD EPYC machines, with old and new commits
alternating three times. Each commit ran its own harness. The table has medians and ranges, from Kestrel.

| | Old | New | Ratio |
|---|---|---|---|
| **`a6ca786` against `e90bb5a`** | | | |
| p99 (s) | 16.94 (16.34 to 18.00) | 14.18 (14.17 to 14.21) | 0.84 |
| Osprey's slot to commit (ms) | 843 (750 to 1,097) | 99 (97 to 99) | 0.12 |
| CPU per transfer (µs) | 38.0 (37.0 to 42.7) | 36.2 (35.8 to 36.6) | 0.95 |
| **`d6c8133` against `d9cecbd`** | | | |
| p99 (s) | 14.43 (14.30 to 14.93) | 14.24 (14.20 to 14.24) | 0.99 |
| Osprey's slot to commit (ms) | 195 (182 to 286) | 107 (104 to 112) | 0.55 |
| CPU per transfer (µs) | 30.5 (29.3 to 32.8) | 36.7 (36.5 to 37.6) | 1.20 |
| **The same on another machine, after a warm-up run** | | | |
| p99 (s) | 14.46 (14.43 to 14.46) | 14.32 (14.30 to 14.40) | 0.99 |
| Osprey's slot to commit (ms) | 238 (226 to 253) | 126 (123 to 137) | 0.53 |
| CPU per transfer (µs) | 32.8 (32.3 to 33.0) | 39.8 (39.6 to 40.2) | 1.22 |

## Result

Blocks commit in half the time of release 0.1.0, for a fifth more CPU. The new commits still had the IFMA verifier, so the
increase was a surprise and the comparison was repeated. That machine's processor has no IFMA, so its figures are those of the
library, as in today's code. The first two machines were not checked.

The increase was not attributed. Candidates are the deleted merging of a signer's terms, the second event tree, and execution
during the slot, which were measured by themselves at about 2 to 3, 1, and 1 to 2 µs.

## After the work on CPU

The same method on a noisy machine, `d6c8133` against `1199a6d`. The latter still had the larger heap that was then reverted.

| | Old | New | Ratio |
|---|---|---|---|
| p99 (s) | 15.65 (14.36 to 17.07) | 14.48 (14.22 to 14.52) | 0.93 |
| CPU per transfer (µs) | 37 (29 to 42) | 42 (34 to 42) | 1.14 |

## At the CPU limit

One run of `ceiling_one_machine` saved only 60,000/s, at 36 µs per transfer instead of 24, and had p99 78 / 86 s. We suspected the new
bandwidth limits. `1a4dd8b`, which lacks them, then alternated with `52c16ec` on another machine, with 100,000/s from Kestrel for 24 s.

| Pair | Old p99 (s) | New p99 (s) |
|---|---|---|
| 1, with much waiting for the host's cores | 32.1 | 53.4 |
| 2 | 15.2 | 19.9 |
| 3 | 19.4 | 20.0 |

Both commits reached the `cpu` limit in every run, and no sampled refusal named the disk or the network. The new one was slower in each pair, probably
because all validators now apply the announced limit. That shortens the latency of saved transfers, and lengthens that of a client that retries.
