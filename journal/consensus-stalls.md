# Two permanent stalls inside CometBFT

## Problem

`go test -race -short ./...` on 32 cores at a load average above 200 failed two cluster tests, with no data race. Both had passed
on a quieter machine. The first guess was a port collision between packages. It was wrong: ports are reserved across processes.
Longer timeouts would not have helped either, because nothing changed in the last 90 s of either log.

## A live connection outside the peer set

One validator redialed another every 300 ms for 108 s, and was disconnected each time. When both dial at once, `Switch.addPeer`
can start both connections. It closes the second, whose error handler then calls `PeerSet.Remove`, which removes by ID: the first.
That connection stays open but gets no round announcements, and the remote side rejects each new one as a duplicate.

| Option | Result |
|---|---|
| Only the lower ID dials. | Rejected: a member that only one side has configured would never connect. |
| Close the other connection in `RemovePeer`. | Rejected: it can be added between that call and `Remove`. |
| Each connection checks every 500 ms that it is in the set, and otherwise closes. | Chosen. It covers every interleaving. |

`TestConnectionMissingFromThePeerSetIsReplaced` times out after 60 s without it.

## A prevote step without a timeout

A validator with an empty disk resumed on the operator's override in a round in which it had prevoted before. Its log ended with
the refusal to sign that prevote again. CometBFT starts the prevote timeout only when it adds a prevote during the prevote step. If
peers have already returned all prevotes, the validator's own included, it never precommits, and the ledger needs that precommit.

The engine now looks for that state every 500 ms and schedules the timeout, which is the Tendermint algorithm's own rule.
`TestPrevotesThatPrecedeThePrevoteStepLeadToAPrecommit` times out after 60 s without it.

## Two smaller findings

- After a stall of over 5 s had ended, validators reported no progress until their next heartbeat. A validator that restarted just
  then took itself for needed and skipped the fence, with an intact signing state. A new block now counts at once.
- With `genesis_time` in the future, height 1 was finalized 7 s before it, because the wait for a slot is capped at one interval
  in case the clock is set back. The engine now starts no earlier than `genesis_time`.
