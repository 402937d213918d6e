# One retry rule for wallets

**Superseded** by [the wait on evidence](wallet-wait-on-evidence.md).

## Problem

In release 0.2.0 a wait had backup, overdue and silence timers, a standby stream and three backoff counters. Queries had nested retries for lag,
overload and quorum failures, probes, and two context flags that disabled those. Each had answered one collapse, and 3,000 wallets/s still
collapsed in two of four runs. The TypeScript client had its own variant, and six waits used up a browser's HTTP/1.1 connections.

## Decision

A wait has one deadline, from the block schedule. When it passes, the wallet starts a watch at another operator, and keeps the old one until the new one
answers. One backoff, whose delay is as long as the failures have lasted, spaces every repetition. A budget limits hedges to a fifth of the requests.
`client/internal/wait/testdata/cases.json` specifies the rule for both clients.

| Option for an overdue state | Result |
|---|---|
| Close the watch, then open another (0.2.0) | An overloaded gateway refuses the new one, and the wallet has lost its admission. |
| Keep the watch, and poll another gateway | Not built. To notice a late block soon it needs about six polls in the first minute. |
| Keep two watches | Not built. A relayer outage would double the waiting watches. |
| Open the next, then close the old | Chosen. |

Simulated wallets with eight gateways made these attempts in the first minute of a fault. The limits are those of the tests of 0.2.0.

| Fault | Limit | Mean of 100 |
|---|---|---|
| Waiting without relayers | 3.5 | 1.6 |
| Waiting at lagging gateways | 780 | 8.7 |
| Waiting at overloaded gateways | 10 | 8.2 |
| Waiting at silent gateways | 8.5 | 5.5 |
| Repeating a query at silent gateways | 26 | 15.8 |
| Repeating a query at overloaded gateways | 72 | 52.6 |

Without probes, a wallet notices the end of a long overload up to 48 s late. The hedge delay for tips fell from 800 to 500 ms, since with 800 a paused gateway
costs the slot of a wallet that starts a second before it. One run of 1,500 wallets/s over TLS on 24 cores killed one of four gateways and paused another.
It missed no slot, with p99 14.22 s and a maximum of 15.36 s.

## Wrong guesses

| Guess | Evidence | Now |
|---|---|---|
| A wallet without gateways can ask a quorum at each overdue slot. | The simulation counted 189 requests in 31 s without relayers. | Every sixth answer starts a query, and a watch asks only its own endpoint. |
| A gateway can prove the height that it claims. | Its proof of the parameters follows a block by a moment, which cost signing three more requests. | The previous block's proof suffices. |
| Doubling from 250 ms suits a relayer outage. | A 64 s outage cost 5.7 connections per wallet. | Once a second operator lacks the credit too, the next move is about 32 s after the next slot. |
| The second gateway is the best replacement. | It got the copy. With two dropping gateways of seven, transfers missed two slots. | It is skipped once. Avoiding it for good starved the only honest gateway of three in a test. |
| A wallet should keep a proof while an overload delays its confirmation. | In a 2-minute overload that made a median of 62 connection attempts, against 34 without. | Deleted. |
| One limit of 32 s suits every overload. | After a relayer outage, 47,000 wallets needed a new confirmation at once. Refusals lasted 8 s, but the last wallets took over 49 s. | A wallet that has seen its proof retries about every 4 s. That run was not repeated. |

The first tests missed 14 of 35 disabled rules, although they covered every fault. Most of those rules got a case, and two were deleted.

## Dials of unsigned wallets

At 6,000 TLS wallets/s in three sites, refused wallets kept the gateways' packet path saturated after the load. A timeout did not count as an overload, each attempt
dialed every process, and one gateway's answer reset the backoff. Now only a quorum resets it, and a wallet that backs off dials once per attempt.

A simulated wallet repeats `SignTransfer` every second against three operators with three processes each. These are its mean dials in the first three minutes, and in the next three.

| Gateways | Before | After |
|---|---|---|
| All connects hang | 30, 20 | 10, 5 |
| All close the connection | 95, 50 | 13, 5 |
| One accepts, and the rest close | 1,301, 1,298 | 13, 6 |

## A collapse that remains

With the whole network and 500 TLS wallets/s on four cores, progress stops within 8 s, and had not resumed 57 s after the load. The cause is not traced, and these runs predate the limit on dials.
Each row is one run of 36,000 wallets, with the relayers paused for most of it. Neither change ended the collapse, so neither was kept.

| Change | Transfers saved |
|---|---|
| None | 474 |
| An abandoned handshake continues for a minute | 1,017 |
| The harness delays new wallets while its run queue is long | 5,241 |
| Both | 3,833 |

## CPU per new wallet

Without TLS, at 1,000 wallets/s, in three alternating runs on a busy 32-core AMD EPYC machine.

| Change | Measured by | Before, ms | After, ms |
|---|---|---|---|
| One WebSocket without heartbeats, instead of five HTTP requests | The harness's wallet processes, on 16 cores | 4.2, 4.1, 3.5 | 3.2, 3.1, 2.8 |
| Upgrading without `http.Transport` | `BenchmarkNewWallets` | 2.34, 2.30, 2.26 | 2.10, 2.13, 2.00 |

A wallet now allocates 101 kB instead of 225. The profile is flat: system calls are 21%, allocation and collection about 30%, stack growth 8%, and `client.New` 3%.
Opening the two connections was about a third, so the next gain is to need only one.

## A silent endpoint in a relayer outage

Once a second operator lacks the credit, a wallet moves only 16 to 48 s after the next slot. If its endpoint was cut off meanwhile, it saw the credit 12 to 16 s late.

| Option | Result |
|---|---|
| Move after every slot | Not built. It triples the handshakes of an outage. |
| Ask for the tips after every slot of the destination | Not built. That is a request every 2 s from each waiting wallet. Even one per 12 s gives 4.6 in the first minute by calculation, and the limit is 3.5. |
| Ask only after the first slot | Not built. It misses longer outages. |
| A WebSocket ping after each slot of the slower ledger, and a move if 3 s pass without a pong | Chosen. All waits of a socket share it. |

A browser cannot send a ping, and a validator has no socket, so those wallets ask for a tip instead. A gateway that is over 3 s behind on its reads
can now lose a wallet once per 12 s, and not once per 38 s. That was not measured in a mass release.

The TypeScript client also got the limit on dials, and signs with one reachable endpoint. `fetch` cannot tell a closed connection from a
stopped server, so there only a refusal with a status, or a timeout, keeps a wallet from signing.
