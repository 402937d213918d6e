# Baseline

The tag `baseline` is commit `a6ca7860e0a62f57f115273b4485e2b258c4d40c`: the first on which `smoke` and `peak` passed. Its blocks carry
full bodies, and the proposer executes a block before the other validators start.

## Figures

One run each of `proofrelay-bench run --scenario scenarios/NAME.json`, on a 32-core AMD EPYC machine. Compilers, fuzzers and
other devnets shared the machine (load average 160 to 230), so these are upper bounds. The alternating runs in
[release-comparison.md](release-comparison.md) measure this commit on an idle machine.

| | `smoke` | `peak` |
|---|---|---|
| Offered, all credited | 8,880 | 577,031 |
| From Kestrel, p50 / p99 | 8.25 / 13.98 s | 8.71 / 14.96 s |
| From Osprey, p50 / p99 | 8.96 / 13.94 s | 8.59 / 14.47 s |
| Relay bytes per transfer | 61.8 | 57.4 |
| Relay ingress ratio | 1.05 | 1.74 |
| CPU per transfer on a source validator | 557 and 886 µs, mostly idle cost | 81 and 80 µs |
| Osprey slot to decision, mean / p99 | 92 / 185 ms | 798 / 1,978 ms |
| Peak resident memory of a validator | 149 MB | 659 MB |

`peak` met the first bound of 20 s, and missed its 14.5 s target from Kestrel.

## What the baseline already contains

It is not a naive version. The choices that would have been expensive to change later were made before it, from the
roofline: batch signature verification on arrival, immutable in-memory state with parallel execution, a block log in place of
state writes, and events per batch. Their own entries give what each gained. A ratio to this commit therefore shows only the
later work, mainly compact blocks and the proposal preview.

Several test suites and manual pages were committed in the minutes after the tag, so the tag marks the measured product
code and not a complete release.
