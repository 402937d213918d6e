# Gateways whose network saturates first

## Problem

In [three sites](three-sites.md), 6,000 wallets/s on a capacity of about 3,500 gave p99 71 s. The gateways' tunnels were saturated and their processes were not, so they kept accepting.

## Reproduction

A run has its own network namespace, 4+4 validators, three TLS gateways, relayers on the validators, `drop_on_overload`, and equal load from both ledgers. Each gateway's wallet port is limited, both directions together:

```sh
tc qdisc add dev lo root handle 1: stab overhead 1500 htb direct_qlen 100000
tc class add dev lo parent 1: classid 1:2 htb rate 80mbit burst 100k cburst 100k quantum 60000
tc qdisc add dev lo parent 1:2 pfifo limit 1000
for side in sport dport; do tc filter add dev lo parent 1: protocol ip u32 match ip $side $PORT 0xffff flowid 1:2; done
```

The overhead makes packets count more than bytes, as in a tunnel. From the traffic per wallet, the capacity is about 430 wallets/s with one connection each, and 310 with two.
With two, 600/s gave p99 61 s. Logs of each wallet's dials and requests showed this sequence:

1. Opening a socket and submitting is only 60% of a wallet's traffic. So 1.6 times the capacity is accepted for 12 s without any sign of overload.
2. The Osprey block releases up to 6 s of the link's capacity at once. Pushes are lost at random, and TCP backs off.
3. A second later, all wallets from Osprey are overdue together. Each dials again at once after a refusal, and after 1.25 s abandons a handshake that would need several seconds.
4. A balance read times out after 3 s, which closes the wallet's only connection. It then needs two new ones.
5. After 30 s the confirmation of the validator set expires, and the wallet competes with new ones, with a backoff of up to 32 s. That was the suspected cause, but it comes last.

## Decision

- The listener reads each TCP handshake's round trip from the kernel, and resets the connection before TLS if it and most others were delayed.
- A block's pushes start slowly and double their rate every 150 ms. While handshakes are delayed, they take 12 s.
- A wallet from Osprey waits longer for its inclusion the younger it is. After one refused or silent replacement, a wallet relies on its running watch until it is as old as the block's oldest.
- A late balance read still counts, and a refused wallet dials two of three operators.

Two other signals were not built. Round trips to the validators miss a separate public link, and need probes. One baseline for all clients would make everyone look delayed after a local health check.

## Results

Wallets have one connection. Load lasts 36 s at 300/s and otherwise 48 s, and a wallet fails if it is unfinished 30 to 40 s later. Each figure is one run, of the slower direction.
Three to seven runs shared 20 or 32 cores.

| Offered | Before: p99 s | Failed | After: p99 s | Failed | Credited |
|---|---|---|---|---|---|
| 300/s, 0.7 of the capacity | 34.2 | 1 | 14.0, 14.5 | 0, 0 | 96%, 90%; before 85% |
| 550/s, 1.3 | 69.9 | 1,032 | 17.3, 17.8, 27.1 | 0, 0, 7 | 342, 329, 255/s; before 249/s |
| 700/s, 1.6 | not run | | 27.2, 39.2, 50.6 | 0, 0, 68 | 245, 298, 344/s |
| 800/s at 22 Mbit/s, with 24 bytes of overhead | 74.4 | 2,239 | 49.7, 67.8, 68.9 | 33, 159, 314 | about 300/s; before 243/s |
| 550/s with a queue of 150 packets | not run | | 54.6 | 92 | 263/s |
| 1,000/s without a limit; two busy loops on each gateway's only core | 14.1 | 0 | 14.1 | 0 | all |

The last row shows the cost: p50 rose by 0.2 to 0.3 s.

| Variant | Result |
|---|---|
| Refusals and the last item above, without pacing | 300/s: p99 14.2 s, 84% credited. 800/s: 77 s and 21 failed, against 84 s and 2,061 without any change. |
| Also the wait rule | 300/s: 88% credited. 700/s for 36 s: 42 s. |
| Pacing only within a minute of a refusal, so that an uncongested gateway loses nothing | 300/s: 93 to 96% credited. 700/s: still 42 s, because the first block precedes the first refusal. |
| Pushes take up to 24 s | 700/s: 26 and 44 s, beside 27 and 39 s. |
| Pushes take up to 6 s | 800/s: 68 s, unchanged. |
| A refused wallet dials only once | 700/s: 27 and 32 s, beside 27 and 39 s. One gateway could then refuse a wallet. |
| No replacement until the wallet is as old as the oldest | 700/s: 33 and 24 s, beside 27 and 39 s. 550/s: 19 beside 27 s. Not kept, since a withholding gateway would delay all its wallets to 15 s. |

## Without a rate limit

These are single runs after the change, without a run before it.

| Scenario | Cores | p99 s | Also |
|---|---|---|---|
| `gateway_overload` | 20 | 14.0 | 2,440 of 3,000/s served. The figures are from the wallets' logs, because the run was interrupted after its drain. |
| `wallets`, for 60 s | 32 | 15.06 / 14.19 | 2,300 missed Kestrel slots, which were not traced |
| `wallets_all_hostile`, at 1,500/s for 36 s | 20 | 15.2 / 15.2 | 27 of 53,803 wallets took over 20 s, and the slowest 65 s |

Six of those 27 had replaced a watch at a stale gateway. They took its answer to mean that relaying had stopped, and stayed there for over 15 s.
With seven operators, that conclusion should need the answers of a quorum and not of two.

## What remains

The target, 80% of the capacity at p99 17 s under three times the load, is missed.

- A refused dial is about 6 packets, and a served wallet 33. With two dials each, refusals leave at most 66% of the capacity at 1.6 times the load, and nothing at 2.75.
  Dropping SYN packets with a socket filter would be cheaper only if clients stopped retransmitting them after about a second. It was not built.
- In that state the slowest pace still overflows the queue. Ten of twelve sampled slow wallets had their waiting connection reset, about 8 s after its push was due, and were then refused like new ones.
  The kernel probably aborts a connection whose local queue keeps dropping a packet; other runs counted such aborts in `TCPAbortOnTimeout`. An admission ticket that a gateway can check before TLS would let them return.
- A queue of 30 ms loses packets before it delays many handshakes enough.

## With the four-message wallet path

These are single runs on a shared machine, with 48 s of load. The link has an MTU of 1,500, 15 Mbit/s in each direction for each of three gateways, and a queue of 450 kB. No wallet failed.

| Code | Offered | Credited | p99 s | p99 s from 12 s after the load |
|---|---|---|---|---|
| Release 0.3.0's wallet path | 800/s | 261/s | 28.4 | 12.1 |
| Four messages | 300/s | 286/s | 14.1 | 12.1 |
| Four messages | 500/s | 422/s | 14.3 | 12.1 |
| Four messages | 1,100/s | 494/s | 42.0 | 12.1 |
| The same, with a limit of 1,900 watches per gateway | 1,100/s | 331/s | 20.6 | 12.0 |

On the link of the earlier runs, with its overhead per packet, 550/s gave 346/s at p99 14.3 s. There 1,200/s gave 144/s at 60.3 s, against 89/s at 26.7 s before.

So at twice its capacity a link still carries its full load and recovers within a block, but the accepted wallets are late. The gateways refused nobody in the first 8 s, probably because opening a socket takes only about half of a
wallet's outgoing bytes, and the block then released more than the link could send. A limit of watches prevents that, but leaves the link idle between blocks, so it was not made adaptive.
