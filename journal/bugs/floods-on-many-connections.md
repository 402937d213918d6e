# One address's flood refuses its own relayer, or another address's WebSockets

**Found by** a developer (a model) in [the review of all methods](../one-caller-review.md), and an independent tester (a model) for WebSockets.

**Symptom.** Each row is one run of real processes on a busy machine. Every refusal was retryable.

| Flood | Probe | Refused |
|---|---|---|
| 4 stalled uploads on each of 1,000 connections to a validator, repeated 100 ms after their end | An offer and an upload on a new connection of that address | 6 of 20 |
| The same, repeated after 1 s | The same | 0 of 20 |
| 8 distinct listings on each of 1,000 connections to a gateway | A listing on a new connection of that address | 16 and 19 of 20 |
| 100 `GetTips` on each of 50 connections to a gateway on one core | A WebSocket of another address | 8 of 22 |
| None | The same | 0 of 66 |

**Cause.** Each connection may exceed [its address's limit](throttled-uploads-delay-other-ledger.md) by a few requests, so enough
connections fill the address's share of the memory. A saturated gateway refuses every new WebSocket, whoever causes the load.

**Fix.** WebSockets are no longer refused: a saturated gateway [sheds the heavy addresses first](../shed-heavy-addresses.md). The relayer still is.

- The server cannot tell a relayer's new connection from a flooding one of its address. Without the exemption, one connection could
  refuse that relayer.

**Tests.** `TestKnownBugFloodOnManyConnectionsRefusesARelayerOfItsAddress` and `TestFloodOfOneAddressRefusesNoWebSocketOfAnother`.

**A failed attempt.** Each connection was exempt with one request instead of 4 uploads or 8 queries. In one run each, the probe then had 8 and 20 of 20 requests refused, against 7 and 18 before. Which limit refused them
was not traced. With one stalled upload on each of 3,500 connections, which no rule per connection can tell from the probe, 4 of 20 were refused.
