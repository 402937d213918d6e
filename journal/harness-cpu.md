# The harness's own CPU time, and its starving checker

## Problem

`wallets_10k.json` saturated 32 cores, and the harness's tracker stopped following the blocks. At half that rate the harness process had cost 0.3 ms per transfer.

## What the profiles showed

All runs here were on a shared machine, with `wallets_10k.json` scaled to 2,000 wallets/s, 26,000 online wallets and 4+4 validators, and before the SDK's new wait.

- During the load the harness process cost only 72 to 88 µs per transfer. The earlier figure was the process's whole CPU time, which includes deriving 5 million
  keys before the load. That this explains the difference is an inference, and was not measured at full size. `role_cpu` now counts from offset 0.
- Most of the 72 µs was one pipe write, one gob message and one thread wake-up for each job, signature and result.
- In the wallet processes, nearly everything was the SDK: TLS handshakes 16%, operators' signatures 13%, allocation 10%, stack growth 7%, scheduling 6% and garbage
  collection 6%. Deriving the sender's key was 2.3%, and gob 2%. The derivation stays, since a wallet must load its key.

## Changes

1. Jobs go to a worker in runs of 16, and a worker reports every 100 ms. Reports carry their own times.
2. The online workers together have about one thread per core, instead of eight each.
3. Each worker and customer has its own session. With `sched_autogroup_enabled`, Linux divides CPU time among sessions. Every validator and gateway had one, while
   the tracker and all wallets shared a single one.
4. Before it applies a block, the tracker needs every worker's signatures. It made that round trip for each block, so it fell behind without bound once a saturated
   worker took longer than a block interval to answer. One round trip now serves all blocks that arrived before it.

Changes 1 to 3 were measured together, in two alternating pairs on 12 cores:

| µs per transfer | Before | After |
|---|---|---|
| Harness | 82, 88 | 55, 54 |
| Wallets | 1,364, 1,359 | 1,338, 1,254 |
| Gateways | 767, 747 | 818, 778 |
| Maximum latency, s | 14.97, 14.61 | 14.48, 14.25 |

The same load on four cores, which it saturates, with eight gateways and a drain of 50 s. One run each, with uneven load from other processes:

| | Offered | Seen as saved by the tracker | Wallets that the tracker confirmed |
|---|---|---|---|
| Before | 48,077 | 6,482 | 0 |
| Changes 1 to 3 | 48,249 | 48,242 | 48,191 |
| All four, and the new wallet messages | 48,022 | 48,022 | 48,022 |

The last run no longer saturated the cores (p99 14.7 s; per transfer, wallets 854 µs, gateways 731, validators 355 and the harness 43), so it shows
nothing about change 4, which has only a unit test. Other values of `GOGC` were not tried, since all garbage collection was 6% of the wallets' time.
