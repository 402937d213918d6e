# The CPU of an idle validator

## Problem

With 21 validators, most of a validator's CPU time at 3,000/s did not depend on the load. A profile of an idle ledger had 48% of its samples in
Go's scheduler and 12% in CometBFT's gossip loops, but 3% in the state machine. The cost is the number of wakeups: two goroutines per peer polled
every 50 ms, and every connection had its own timers.

## Changes

21+21 idle validators on one shared 32-core virtual machine, where a wakeup is expensive. The figures are a Kestrel validator's mean over 12 s,
with load averages of 20 to 90. Each row includes the earlier ones.

| Build | Millicores, per run |
|---|---|
| Before | 273, 360, 268 |
| Gossip waits until a height is 150 ms old or a peer is behind; redialing waits for a disconnection; log fields are formatted lazily | 206, 204 |
| `HasVote` is sent only for such a height | 203 |
| Periodic timers fire together; a connection in use sends no keepalive | 158, 139 |
| The same with `GOMAXPROCS=4`, not kept | 146 |

`HasVote` was a wrong guess: its 840 messages per validator and height looked like the largest cost, but the difference is within the noise. It
stays because their number is cubic in the validators.

A longer gossip interval would have been simpler, but it delays every repair and every second round. Between distant sites a height takes
longer than 150 ms, so gossip still runs for part of it.

## What remains

Before the last change, the largest named cost was the peer mesh's small messages, at 22% of the samples. Tip queries are most of those that remain:
27 a second, and as many answers. They carry the evidence for health and for the clock, so we left their rate alone.
