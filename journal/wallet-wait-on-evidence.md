# A wallet's wait moves only on evidence

## The problem

Release 0.3.0 concluded from two silent operators that relaying had stopped, and backed off for up to 48 s. Two stale gateways of seven
therefore delayed some wallets by 60 s. After a halt, every waiting wallet had to open new connections, both to ask for its result and to confirm the validator sets.
The rule ran inside goroutines and timers, so Go and TypeScript could share only scripts of whole runs.

## The design

`internal/waitrule` is a pure state machine with at most two watches, a primary and a probe. [docs/wallets.md](../docs/wallets.md) has its rules. The client turns
verified messages into events, and performs the actions. The old runner, its deadline code and the receipt wait are deleted.

| Decision | Reason | Alternative |
|---|---|---|
| The wallet tells the gateway when to explain (`explain_after_ms`) | Each side would otherwise round its own start time to a slot, and they can differ by a block. Young wallets ask for a later time, so a good day has almost no evidence. | The gateway explains after every slot. |
| Evidence of a stall lasts as long as the stall has | With a fixed interval, one late Osprey block would let a gateway withhold its results for 12 s. | One slot, always |
| A header explains a wait without a proof only if it is older than the last check | A wallet that is saved during a halt then needs no state proof, and no gateway can hide a result in the last block before a stall. | A proof of absence in every message |
| Overdue after 750 ms, not 1 s | With two withholding operators of seven, 1 s puts a computed 1.4% of all wallets above 14.5 s, and 750 ms 0.8%. | |
| A bare challenge on the socket | A receipt confirms the sets for 30 s, so every wallet that waited through an outage would open a second connection at the repair. | Challenges in the evidence, which could then not be shared |
| Operators sign the hash of the parameters | Signing needs both ledgers' parameters, which took two headers and two ICS-23 proofs. Signing already accepted unchallenged confirmations for its heights. | Proofs for one ledger only. That was the first contract, and it missed the destination's pause check. |

Denom names of a balance are a result, so signed parameters alone do not name them. They count if the network file lists the same names, and otherwise the wallet
downloads the proof. That saved one request and about 1 kB per wallet.

## Hedges collapsed the first version

At 10,000 wallets/s the first version did not recover from its first Osprey slot. That block releases 60,000 results, and 60,000 more follow 2 s later. During those
bursts, tips and receipts were late, so new wallets opened second connections. A TLS handshake costs both sides together as much as a whole online transfer, so that made everything later still.

Those wallets had no reason to hurry. One that is submitted just after an Osprey slot is credited at the same time whichever of the next five Kestrel blocks saves it.
The receipt's timeout now counts to the last slot that gives the same credit, and no tip request is hedged for 3 s after an Osprey slot.

`wallets_10k` for 36 s with a drain of 30 s, on an idle 32-core AMD EPYC machine, alternating. The second commit also has the change of the denom names.

| | 00c1df51 | 70cbd1ea |
|---|---|---|
| p99 of the slower direction, s | 46.6, 43.0, 45.8 | 20.9, 19.6, 17.7 |
| Wallets without a result when the drain ended | 359,973, 11,916, 46,265 | 0, 1, 0 |
| Requests per wallet | 11.7, 6.8, 8.9 | 4.2, 4.2, 3.9 |
| Connections per wallet (0.56 is the least) | 1.54, 1.64, 1.55 | 1.08, 1.13, 1.07 |

In the first run of 00c1df51, a wallet process of the harness ended early. Both commits still saturated the machine: signing and submitting alone took 65% of it.

## Smaller steps

These were measured on a shared machine, as shares of the online wallets' CPU profile.

- Growing each new goroutine's stack once, before its first deep call, took stack copying from 8.6% to 3.8%.
- Ordering the endpoints took 3.8%, mostly for a map and slices that grew. It now allocates once.
- The profile is otherwise flat. The largest items are the receipt's signature (8%), system calls (8%), and the wallet's key and signature (9%).

## What failed

- The first rule asked a quorum after six unexplained answers, as before. With eight operators that happened inside the first round, and doubled the requests.
- A refused wallet first resent before every slot, as in 0.3.0. In `congestion`, 25,000 of them then made 42 requests each, and gateways refused the wallets that offered more.
- Operators signed no tip for a ledger on which they were not current. Validators without a quorum stop answering after 30 s, so evidence ended in exactly the long halts.
  The simulation of a halt found that.

## Tests that changed

A wallet without evidence now asks every operator once, so the limit of `TestSavedTransferHasOneWatchAndBoundedRequests` for that case rose from 3.5 to 9.5 attempts with eight operators, and it may
hold two watches for a moment. With evidence, which real gateways send in that outage, `TestExplainedWaitNeedsOneConnectionHoweverLongTheOutage` allows none. A dropping gateway may now cost source slots,
but not the credit's slot, if the caller waits only for the credit.
