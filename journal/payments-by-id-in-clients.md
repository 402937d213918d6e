# Payments by ID in the Go SDK, the gateway and the command line

## Problem

Protocol version 4 executes at most one transaction per sender and payment ID. That helps only if no interface tells the
loser of a race something that invites a second payment under a new ID. In release 0.3.0 every answer about such a
transaction would have done so: a rejection, and after the expiry `not_included`, "signing a replacement is safe".

## Decisions

**A query about a loser answers with the winner.** If the winner pays the same, or is a cancel, the answer is its status. If it
pays something else, the state is `conflict`. Returning the winner's `credited` there would pass for the caller's own
payment, and `not_included` would hide that the ID is taken. `not_included` needs a lookup after the expiry that shows the ID unused.

**A wait looks up its ID only after a claim.** The options were a lookup before the first submission, a lookup after
every overdue slot, and a push. The first adds a round trip to every payment. The second makes a backlog create quorum
queries. So the gateway keeps its pending transactions by sender and ID, and ends a loser's watch when it indexes the
winner. A wait that submits nothing gets no claim, and looks up once per block.

**A rejection ends a payment only after the next block has left the ID unused.** Its cause, such as missing funds, may be a
pooled transaction with the same ID. That costs one block on a real failure.

**More than 64 new payments are looked up first.** A repeated file would otherwise be 100,000 rejections, and a gateway allows
a client 4,000 per second. The lookup takes 0.3 s of the 19.6 s below.

**`BuildTransfer` and `BuildSend` refuse an ID.** They return an operation, which cannot hold one. Accepting it would let
`SignOperation` sign a payment without the ID that the caller asked for.

**Signing checks the activation with one endpoint's proof.** The network file cannot show it, since its `genesis_version` is 2
for every later version. The first version sent `GetStateProof` beside the tip query. That cost no time, but the benchmark harness
counted 2 connections and 4 requests per new wallet, against 1 and 3 without an ID. On the WebSocket it would have cost a round trip, because
the tips come with the handshake. So `GetTips` adds the proof on request, and the separate request remains for a tip that lacks it.

## Measurements

One run each, with the client and a whole devnet (4 validators per ledger, 4 gateways, 2 s blocks) on 4 cores of a busy machine:
`go test ./client -run XXX -bench PayAll -benchtime 1x`.

| 100,000 transfers, from a new client | Seconds |
|---|---|
| `FindPayments`, all unused | 0.31 |
| `PayAll` until credited | 19.6 |
| `FindPayments`, all used | 0.75 |
| `PayAll` again | 1.52 |

In three rounds of concurrent commands with 4 s blocks and two gateways, sends with an ID ended within 5 ms of a plain
send, losers within 12 ms, and `status --id --wait` within 230 ms. A cancel or a higher fee that was sent 1 s after the
payment, and 3 s before the slot, lost all six times, because blocks had room and the earlier transaction came first.

## What failed

- The first version took a quorum of endpoints that report height 0 for a use in the genesis. Honest gateways forward a lying
  validator's lookup too, so one validator could have caused that final error. An endpoint now votes for a height only if all its lookups agree.
- A hint that no endpoint proved was never tried again within a call. A validator can be a block ahead of every gateway's index, so
  hints near the tip are retried.
- `Pay` signed again after every `not_included`. With a used account sequence that answer comes at once, so it would have looped.
- `Pay` waited without a message if the winner's block was pruned everywhere. It now ends with the retryable `ErrPaymentUnproven`.
