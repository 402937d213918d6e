# Pushing a block's results at once

## Problem

Release 0.3.0 started every block's pushes slowly, so that a [saturated link](path-congestion.md) would show before packets were lost. On a free link,
the wallet prototype measured that as 0.3 to 0.4 s of the median.

## Options

| Option | Result |
|---|---|
| No pacing | Not built. Without pacing, the earlier measurements credited 84% at 0.7 of a link's capacity, against 90 to 96% with it. |
| A configured link rate | Not built. Operators rarely know the rate, and in the runs with tunnels the limit was packets and not bytes. |
| Pace only after congestion has been measured | Chosen. Workers read the congestion signal every 64 pushes, so it also interrupts a running release. It is remembered for five minutes. |

The release queue used to hand each watch to a second queue. It now runs the watches itself, on all cores.

## Measurements

One run each of `wallet_cost_online`, scaled to 2,000 wallets/s for 36 s and 4+4 validators, on 12 cores of a shared machine. The SDK was unchanged.
The later commit also has the event loop, so the gain is not that of this change alone.

| Commit | p50 from Kestrel, from Osprey | p99 |
|---|---|---|
| 0475dde | 8.50, 8.49 s | 14.02, 13.97 s |
| 6f65d69 | 8.27, 8.24 s | 14.03, 14.03 s |

## What it costs

The first block after five minutes without congestion is not paced until the signal arrives. The earlier runs found that this block precedes the first
refusal at 1.6 times a link's capacity. No run with a limited link was made for this change by itself.
