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

## Giving results priority

**This design was reverted**, so the decision at the top of this file still describes the gateway. The design kept wallets on time, but 13 addresses could forge its signal, and make a gateway refuse
clients whose own handshakes are fast. That would have been a new assumption about customers. On separate machines, one run beside a collapse also had p99 43 s with its first version, against 15.5 s without it.
Commits 690a2f64, 6f00848e, 7f6a9369 and 099e0a1f have the code. Only the end of a watch at a skipped credit was kept. With the old gateway, the SDK's wait before its ClientHello gave about 210/s
at p99 34 to 38 s in three runs at 456/s, and most wallets were still refused two blocks after the load.

### Method and capacity

Three gateways each have 5 Mbit/s in each direction, an MTU of 1,500 and a queue of 150 kB, which is 240 ms. The load is 100 wallets/s for 24 s, the offered rate for 48 s, and then 100/s again.
Up to eight such runs shared 12 cores of a busy machine. A row gives the mean rate of the four overloaded blocks, and the p99 of the worst one.

On a free link a wallet took 8.2 kB outbound and 3.2 kB inbound, with packet headers. So the bytes allow **228 wallets/s**, and twice that is 456. No code reaches that rate on time:
a block's results fill the link for seconds at any load, and both the old and the new code refuse 4% of 100/s. At 170/s offered, the old code credited 145/s at p99 14.7 s, and the new one 149/s at 14.2 s.

Counts per second of bytes, drops and dials showed three causes.

1. Opening a socket takes 3.7 of a wallet's 8.2 kB. So the link admits more in one interval than it can finish in the next.
2. The pacer slowed down at a delay of 30 ms, and the listener refused only between 30 and 130 ms. So new connections had priority over results, and a third of them were probes of overdue wallets.
3. With 370 wallets/s offered there were 1,100 to 1,800 dials/s. Each refused one carried 1.7 kB inbound, which filled that direction too. The round trip then exceeded TCP's retransmission timeout.

### Design

- A proportional-integral controller holds the link's queue at a target, first 50 ms and now 35 ms, during a release, and measures the rate of results. The delay is the lower quartile of the latest 16 clients' handshakes, which replaces the score.
- While the backlog exceeds 3 s of that rate and the link is congested, the listener refuses all but 10 connections per second.
- The limit of watches falls to 12 s of that rate. It is the existing limit, so one client still gets at most half of it.
- The Go SDK waits 1.5 round trips before its ClientHello if it was just refused, or if its TCP handshake took 30 ms longer than its fastest. A refusal then needs no large packet.

One client contributes one of the 16 samples, so a false signal needs 13 addresses. It can then stretch a release to 24 s, where the bound was 12 s before. An independent reviewer (a model) showed that
the first version also halved the limit with each block, because it took its own minimum rate for the link's. A release at that rate now discards the measurement, and so does one without congestion.
By reading, 13 addresses whose delay follows the gateway's pace can still imitate a slow link, and so cause the refusal of clients whose own handshakes are fast.
The round trips of the sockets that have just got a result would be harder to forge. That signal was not built. None of the gateway's rules applies until a congestion is seen.

### Results

| Offered | Code | Credited per second | p99 s |
|---|---|---|---|
| 370/s | Before | 189 | 21.5 |
| 370/s | All four changes | 165, 172 | 14.4, 14.7 |
| 370/s | Without the reservation | 142 | 17.1 |
| 370/s | Without the lower limit of watches | 180 | 16.2 |
| 370/s | With a limit of 10 s instead of 12 | 149 | 14.5 |
| 370/s | Without the SDK's wait | 163 | 14.5 |
| 456/s | Before | 162, 167 | 21.2, 27.8 |
| 456/s | All four changes | 162, 163 | 15.2, 14.6 |
| 456/s | With a limit of 15 s | 166 | 16.3 |
| 456/s | Without the SDK's wait | 79, 100 | 20.9, 20.8 |
| 1,370/s at 15 Mbit/s | All four changes | 491 | 16.1 |
| 740/s | All four changes | 89 | 25.7 |
| 740/s | Without the SDK's wait | 27 | 35.4 |

Three later changes follow, cumulatively, at 456/s. A harness that delays each balance read by a moment exposed the first. A result that is released over 2 s late already has its acknowledgement, so the gateway sent
the credit and then a second proof. The wallet left after the first, which closed its connection, and its balance read was refused like a new wallet.

| Change | Credited per second | p99 s | Unfinished wallets |
|---|---|---|---|
| That harness | 140 | 15.8 | 7 |
| A watch until the credit ends with it | 180, 182, 177 | 14.6, 15.0, 14.6 | 0 |
| A target of 35 ms instead of 50 | 175, 177, 172 | 15.0, 15.0, 15.6 | 0 |
| The minimum rate discards the measurement | 175, 175, 178 | 16.2, 17.3, 15.6 | 0 |

Wallets of the first block after the load had p99 14.0 to 14.2 s, and with the last change 26 to 41% of them were refused, against over half before. In the next block up to 6% were.
The best rate that any load finished within 15 s was 184/s, at 370/s offered. So at twice its capacity in bytes, the link finishes 95% of that, with one block of twelve above 17 s, but only three quarters of what its bytes allow. The rest goes to refusals, to admitted probes, and to the
seconds in which the limit of watches is reached and the link is nearly idle.

### What failed

| Design | Result at 370/s, from an idle start |
|---|---|
| Priority only by delay: the pacer aims at 60 ms, and the listener refuses above 30 ms | With an unlimited inbound direction, p99 stayed at 21 s. Admitted probes took the link whenever the queue was short. |
| Refuse everyone during any congested release | With an unlimited inbound direction, 178/s at p99 14.3 s from the third block on. But it refused a third of the wallets at 100/s. |
| Double the rate every 150 ms whenever the queue is short | It overshot fourfold, because the signal is about 150 ms late. With a measured rate it now doubles every 700 ms. |
| Wait before the ClientHello only after a refusal | The probes of overdue wallets still filled the inbound direction for 3 s. |
| Never release more slowly than the backlog in 12 s | At 456/s after a light load, 135/s against 140/s, and 46/s at p99 34 s without the SDK's wait. |

### What the design left open

- **Clients that do not wait.** Browsers and older SDKs send each ClientHello at once. If all clients do, then at 456/s the first version was as late as the old gateway and finished only half to two thirds as many. That was not measured again.
  The pacer cannot tell an inbound queue from an outbound one, and slows down in vain. A refusal at the SYN would be cheap for them too, but clients take that for an outage. It was not built.
- **A jump from idle.** Without an earlier congestion the first release is not paced, and its wallets need twice the interval. At 456/s the first three blocks had p99 77, 32 and 21 s, and later ones at most 15.7 s.
  At 370/s, the first block had 72 s before and 77 s after. Pacing every release gave it 22 s, but costs every free link [0.3 s](push-at-once.md).
- **A short queue.** With 64 ms of queue, 456/s gives p99 88 s with 360 unfinished wallets. Before the redesign it was 91 s with 2,293, in a run that other load disturbed.
  The target of 35 ms had lowered it from 87 to 22 s, and the defense against a false signal undid that, probably because a brief visit to the minimum rate discards a true measurement.
  Discarding it only after most of a release was at that rate might keep both gains. It was not tried.
- **Online wallets** were not measured. The first watch of an open socket is never refused, so nothing limits them to the link's rate.

### The limit after the revert

The target is missed. Three runs at 456/s credited 208, 208 and 211/s, which is 92% of what the bytes allow, but the worst block had p99 32, 33 and 34 s. No wallet failed. Blocks alternate between about 80 and
up to 390 admitted wallets per second. After the load, the first block had p99 19 s, and 85 to 90% of the wallets were refused for another 18 s, which is as long as the runs lasted.

The two runs from before this work finished fewer wallets, but sooner: 162 and 167/s at 21 and 28 s. The cause of the difference was not isolated. A wallet now takes fewer bytes, so more are admitted in every other block,
and the harness has changed too. The SDK's wait explains only about 3 s of it.

## The wallets' retries in a model

`TestKnownBugRetriesCollapseALinkThatCouldCarryTheLoad` runs the real wait rule over a simulated link with one queue. A wallet needs three transmissions to open a watch and two for its result, and gateways refuse
a connection behind 150 ms of queue. The model has no signing, pacing or packet loss. With one connection per wallet and no refusals, the link carries 90% of its capacity at a p99 of 13.95 s.

With the rule, it is on time at 60%, late at 70%, and collapses at 80%. These changes were tried in the model, for 190 s of load.

| Change | p99 at 70%, s | Finished at 80% | Connections per wallet at 80% | Cost |
|---|---|---|---|---|
| None | 23.2 | 25% | 6.0 | |
| Twice the timeout for the receipt | 23.5 | 26% | 5.8 | A dropping gateway costs more slots. |
| 3 s instead of 750 ms for a probe's answer | 23.3 | 28% | 5.3 | Each withholding gateway costs 2 s more. |
| A backoff after the first refusal too | 13.95 | 32% | 5.3 | One gateway that refuses everyone delays its wallets by a second. |
| A first backoff of 4 s after refusals | 23.3 | 45% | 4.3 | A brief refusal costs slots. |
| Deadlines spread over half of the arrival time | 23.5 | 25% | 6.0 | Younger wallets notice a withheld result later. |
| No probe while a wallet has a watch | 22.6 | 65% | 3.6 | A withholding gateway is never left. |

None ends the collapse, and each costs time when a gateway misbehaves, so none was kept. The backoff after the first refusal is the one to try on a real link.
