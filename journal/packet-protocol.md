# Edge cases of the packet protocol, and how they are tested

## Problem

The happy path of the protocol is short. Implementing it raised cases in which the obvious code would lose funds or halt
a ledger. None of them is a speed trade-off, so the options were compared by what can go wrong.

## Decisions

| Case | Obvious handling, and its fault | Chosen |
|---|---|---|
| A Byzantine counterparty drains escrow that backs packets in flight, then lets them time out | "A refund cannot fail" would underflow the escrow or stop every validator. | Credits and refunds share one all-or-nothing release, which freezes the light client instead. |
| Recovery installs the same validator set | Anyone could replay the old evidence and freeze the client again. | Recovery sets a height, at or below which headers and evidence are stale. |
| Roots stored before a freeze | They may be forged, and would become usable again. | Recovery discards all of them. |
| A set changes from A to B and back to A | The old A-to-B header verifies again, and would install B. | Only a header above the latest height changes the set. |
| A header's signatures are verified once, in the pool | The cached result could outlive the set. | It counts only while the header's validator hash is the trusted one. |
| Deliveries go oldest first | The destination knew only the proof height, which the relayer chooses. | The commitment includes the source height, for 1 to 4 bytes per batch in practice. |
| A transaction in a bundle fails | If that invalidated the block, one unfunded sender would force the proposer to send the bundle's body again. Always keeping it would make block space free. | It is skipped. The proposer repacks a bundle only if more than half of it fails. |

## The property test

The test draws 50 blocks. In each, a relayer submits up to five messages of any kind, for any batch, proven at any past
height, and replays one whole earlier block. A model follows the events, checks P2 to P4, and predicts every balance.
An honest relayer must then leave no live entry. 100 histories take 4 s, and 1,500 more with another seed also passed.
It found no bug in the implementation, so the evidence that it works is the mutation test.

Mutations are applied to the source with `go test -overlay`. A switch in the product would have been faster than the 4 s
per mutation, but would ship a way to turn off a safety rule. All five are caught with the default seed: no
`pruned_below` check, late receive, early timeout, no `settled` check, and no order check.

Two expectations were wrong:

- An off-by-one error in either timeout comparison is safe by itself. A proof from height `h` already reflects block `h`,
  which leaves one block of margin. The mutations are therefore off by two.
- Removing the order check was expected to break P4. It broke P2 first: `closed_at` refunds later packets on the
  assumption that they can never be credited, so ordering is a rule about funds too.

## Snapshots

The two roots must cover all state, or a peer could serve a snapshot with, say, a cleared `settled` bit. The snapshot
format has no checksum other than those roots, and a test flips one bit in every byte of a snapshot and expects an error.
A field that is stored but not hashed fails that test.
