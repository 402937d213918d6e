# One connection per wallet

## Problem

A new wallet cost gateways 2.73 ms over TLS, 2.3 times a server that only moves one connection's messages. Its second connection confirmed
the validator sets, and carried a copy of the transfer in case the first gateway dropped it. In an overload a wallet also had to pass two gateways' refusals.

## Design

The wallet adds a random challenge to its submission. Its gateway forwards batches to other operators, which submit them and sign the
Merkle root with their tips. The wallet checks that receipt against pinned keys, and without one opens its second connection as before.
The tip for signing is needed before there is a challenge, so gateways also exchange signed tips every second. Those rest on
clocks, and decide neither a result nor a raised fee. All this added about 900 lines. `omit_gateway_keys` in a scenario selects the old design.

## Comparison

Three alternating pairs on an idle 32-core machine, with 7+7 validators and TLS, before the fixes below. First wallets_tls.json for 24 s, with three 4-core gateways:

| Per wallet | Two connections | One |
|---|---|---|
| Gateway CPU, ms | 2.61, 2.67, 5.22 | 1.77, 1.77, 1.76 |
| CPU of the SDK and its harness, ms | 4.05, 4.11, 3.97 | 2.81, 2.79, 2.78 |
| Requests; kB | 5.0; 21.3 | 3.0; 17.8 |
| p99 of the worse direction, s | 14.17, 14.02, 14.02 | 14.01, 14.01, 14.01 |
| An Osprey validator's CPU, µs | 155, 151, 311 | 190, 187, 188 |

The machine waited for its host during the third run of the old design. Osprey's validators work about a fifth more, presumably because the peer
submits at once what a wallet copied after 500 ms.

Then the overload phase of gateway_overload.json for 36 s: 108,000 wallets for three one-core gateways.

| | Two connections | One |
|---|---|---|
| Credited | 38,833, 41,742, 38,813 | 84,327, **44,889**, 85,205 |
| p99, s | 15.2, 15.2, 15.3 | 14.5, **24.8**, 14.1 |

The bad run shows the price of the design: a wallet submits before it has a quorum, and without a receipt must get a connection from a gateway that refuses most.
That run's logs were not kept, so its cause is inferred. A peer charged each forwarded transaction to the address's intake rate of 2,000/s per core, and
pauses an address above it for up to 10 s. Two gateways on one host that choose the same peer reach about that rate. Eight transactions now count as one request.
Afterwards, on a shared machine, two runs credited 85,674 and 87,548 at p99 14.4 and 14.1 s. One at 4,000 wallets/s for 24 s credited 59,324 at p99 16.9 s.

## What a review found

- **Forwarding at once was wrong.** Invalid transactions filled the batches at no cost, so that every wallet would dial twice, and peers
  charged the forgeries to the honest gateway. A valid signature is free too. A gateway now forwards only what a validator has just accepted.
- A gateway that follows a single other operator would sign that operator's word as its own. It now refuses a key.
- A wallet verified any number of receipts per watch. It now takes one.

## Smaller changes

Three networks ran side by side four times, each with two gateways and 1,200 online wallets/s. One was unchanged, and the others had one change each.

| Change | Gateway CPU per transfer, µs | Gain |
|---|---|---|
| None | 956, 980, 1,016, 1,023 | |
| Answer `GetTips` on the socket's reader, without two more goroutines | 924, 927, 958, 960 | 3 to 6% |
| Start a watch's goroutine when its submission is decided, not before | 926, 928, 988, 965 | 3 to 6% |

The SDK, which did not change, was also 2 to 4% cheaper in those two networks, so half of each gain may be bias. The first change was afterwards limited
to cached tips, since a slow validator would otherwise block the socket's other requests. `Client.Connect` now opens one connection instead of two.

Session tickets need no change, because a Go client without a session cache gets none. Dropping the post-quantum half of the key exchange would save
9% of a new wallet's profile. That weakens the connection and the reference server would gain as much, so it stays.

## Against the roofline

Three 4-core gateways, 4+4 validators and 2,000 wallets/s for 24 s over TLS, on 20 cores of a shared machine. Each run was followed by one of the
[transport-only server](wallet-socket.md#results), on 4 cores at one gateway's rate. p99 was at most 14.06 s.

| Wallet | Gateway CPU, ms | Transport only, ms | Ratio | SDK and its harness, ms |
|---|---|---|---|---|
| New | 1.82, 1.85, 1.83 | 1.38, 1.42, 1.39 | **1.32, 1.30, 1.32** | 2.46, 2.51, 2.53 |
| Online | 0.86, 0.82, 0.73 | 0.51, 0.60, 0.49 | **1.71, 1.37, 1.47** | 1.79, 1.78, 1.57 |

The target of 1.3 is missed narrowly for new wallets, and clearly for online ones. The SDK's online figure includes 0.42 initial connections per
transfer, and wallets of one process share a header cache. The online reference has 16 connections without TLS, where a gateway has 6,700 with it.

These are shares of one gateway's profile, taken before the review's fixes and the smaller changes:

| Work | New | Online | The reference |
|---|---|---|---|
| Accepting, TLS handshake, and the upgrade with the first tips | 55% | 5% | does it too |
| Reading requests and starting watches | 10% | 20% | only reads |
| Writing to wallets | 4% | 13% | writes less often, and joins online wallets' writes |
| Scheduler and garbage collector | 13% | 18% | does it too |
| HTTP/2 to validators, other operators and relayers | 10% | 23% | does not |
| Signatures, batches, receipts, proofs, balances and indexing | 8% | 20% | does not |

The HTTP/2 requests mostly follow timers, so their share should fall at higher rates; that was not measured. Longer batch delays would cut it, but delay the receipt.
Of a new wallet's SDK time, the TLS handshake is 32%, other socket work 20% and the two operator signatures 6%. The rest is flat, and nothing there was changed.

## Limits

- A dropping gateway is noticed after at least 350 ms, so a transfer sent just before a slot can miss it. With one of four dropping, at
  1,000 wallets/s over TLS on loopback, one run had p99 14.21 s and 1.25 connections per wallet.
- A receipt lasts 30 s and cannot be renewed. A wallet that waits longer, as in a relayer outage, opens a second connection for its result.
- The TypeScript client still uses two connections.
- Release 0.2.0 rejects a network file with `gateway_keys`. Giving keys to every version 3 devnet was a mistake: its network file keeps
  `genesis_version = 2`, so that wallets of that release read it. Only the benchmark and the simulation create keys now.
