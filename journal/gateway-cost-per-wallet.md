# What a wallet costs a gateway

## Problem

Gateways and wallets saturate one machine before 10,000 wallets/s. A profile of the starting commit 0475dde with online wallets was flat: system calls 18%, the
scheduler 14%, database reads that found no transaction 7%, stack growth 6%, garbage collection 6% and signatures 5%. So the gain had to come from fewer
messages and fewer goroutines, and not from one hot spot.

## Measurements

These are `wallet_cost_online` and `wallet_cost_new`, scaled to 2,000 wallets/s for 36 s and 4+4 validators, on 12 cores of a shared machine. Each figure is one run.
Several changes landed between two rows, so no row is the gain of one change. An online wallet's figures include 0.42 initial TLS connections.

| Online wallet | Gateway µs | kB | p50 from Kestrel, from Osprey |
|---|---|---|---|
| 0475dde, twice | 625, 622 | 15.7, 15.6 | 8.50, 8.49 s; 8.48, 8.56 s |
| The event loop and unpaced pushes, with the old SDK | 464 | 15.9 | 8.27, 8.24 s |
| Also four messages, fresh blocks in memory, and balance reads without goroutines | 458 | 8.2 | 8.36, 8.25 s |
| Also shared tips, submissions without goroutines, and proofs encoded once | 414 | 8.3 | 8.25, 8.17 s |

That is 0.66 of the starting cost, which misses the target of 0.5. The four messages halved the bytes, but changed the gateway's CPU time less than expected,
since they save only one write.

A new wallet cost 899 µs and 10.2 kB, both before and after the last row's changes, with three requests on one connection. The TLS handshake is 52% of that.
There is no ratio for it: both runs of 0475dde at this scale fell over a minute behind, for a cause that was not traced.

## Results first

While a block's results are queued, tips, submissions and balance reads wait, for at most 0.3 s. So do the inclusions that no wallet has asked to hear of. Go has
no priorities, so they block on a channel. The gain was not measured by itself, and is probably small: in a profile at 5,000 wallets/s, all pushes were 5% of the
gateways' CPU time, or 29 µs each. Most of a burst's cost is in the wallets, which a gateway cannot see.

## Not built

| Idea | Reason |
|---|---|
| Cached protobuf bytes for tips and receipts | All marshaling is about 1% of that profile. The tips are shared as a message. |
| A longer delay for operators' batches | They already follow the batches of submissions, and their requests are about 3%. |
| No signature check of forwarded transactions | It would save at most 2%, and let anyone use up a gateway's quota at the validators. |
| Spreading a block's results to flatten the burst | It would add seconds to the median. |

The scheduler still takes 11%, mostly in threads that look for work. That is with 12 gateways that each have a thread for all 32 cores.
