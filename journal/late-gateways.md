# Late gateways

## Readiness

The demo sometimes failed just after its devnet was ready. A gateway counted as current at height 0, from a validator's first answer
until its first block was indexed. A loop that asked for tips at once after readiness failed in 3 of 100 starts, and in 0 of 100 after
the fix.

A gateway also lags for a moment on a busy machine. Holding requests at the gateway would delay failover, so the clients retry for 5 s
instead, and only if the query has failed at every endpoint. Signing does not retry for the destination's tip, which has a fallback.

## Tail latency

Each wallet slower than 14.6 s was traced request by request. Three causes appeared.

1. An honest gateway was just over 1 s late, and the wallet canceled its stream. If the next gateway served old state, the wallet
   stayed there until the following slot, which is 12 s on Osprey. If it was paused, the wallet lost 1.8 s.
2. Credits were paced in the order of the block, which interleaves validators' queues. Some of the oldest wallets came last, after
   their own deadline, which led to the first cause.
3. A paused gateway costs signing the hedge delay of 800 ms. A wallet that misses a slot by that needs 15 s. This is unchanged, since a
   shorter delay contributed to a collapse (gateway-scale-out.md).

| Option for the first cause | Result |
|---|---|
| Judge a gateway by the heights in its heartbeats | Not built. They have no proof. |
| Ask a third gateway 1 s after the second | Built, not measured. It does not help with a paused one. The TypeScript client does this. |
| Read the late stream for 3 s more, beside the next | Chosen for the Go SDK. It adds no request. |

For the second cause, wallets state how long they have waited, and the gateway sorts by that.

Each row is one run on 20 cores of a shared machine, with the same load. The fault scenario had all its faults, reordered into 192 s.
Pairs are from Kestrel and from Osprey, in seconds.

| Scenario | Code | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| wallets_stale_gateway | before | 14.35, 14.83 | 14.90, 17.14 | 18.71, 23.59 |
| | after | 14.35, 14.33 | 14.71, 14.79 | 15.43, 15.56 |
| wallet_faults | before | 14.82, 14.91 | 16.44, 16.77 | 22.52, 20.82 |
| | after | 14.71, 14.60 | 15.87, 15.42 | 18.61, 16.72 |
| | later, on 32 cores | 14.46, 14.20 | 15.04, 14.89 | 16.34, 15.17 |

The 18.61 s followed the death of a gateway just after an Osprey slot. Its wallets canceled their next stream before the busy gateway
had answered. The SDK now gives that stream a second and keeps reading it afterwards. The last row does not isolate that change: it also
had more cores, and the spaced heartbeats that were then reverted (gateway-wallet-cost.md). Its slowest wallet met the third cause and then that death.
