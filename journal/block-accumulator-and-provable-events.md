# The block accumulator, settlement credits and the provable light client

**Problem.** Three kinds of known issue had one cause: the ledger knew a fact but did not commit to it. An old block needed its old validator set. A settlement
named no account, so statements needed the batch, which could be pruned. A light client's roots had no proof, so a relayer voted on listings.

## How the parent's hash reaches execution

A block's hash covers its trailer, so the state after block h cannot contain it. Block h+1 appends it.

| Option | Result |
|---|---|
| A field of `ledger.Block` | Not built. The proposal, the vote, the preview, the early execution of bundles, catch-up and replay each build a block, and a zero field would give a wrong root without an error. |
| The proposal's `last_block_id` | Not built. A preview and a draft have no consensus header, and the value would be the proposer's word. |
| `State.WithBlockHash` | Chosen. A validator publishes a state in two places, after a block and after a checkpoint or snapshot, and both have the header. Every path executes on a published state. A state without the hash panics at version 4. |

The panic found one caller at once: the property test, which executed on a restored snapshot. The hash is in no root and no snapshot, so their formats are unchanged.

## `roots_verified`

A proposer tries every candidate header and then removes those that no message needs. Recording a root when the client accepts it would list the removed ones too,
and the proposer's trailer would differ from everyone else's. The event is therefore built from the finished block's header messages.

## Cost

One ledger with 256 retained roots, four cores of a busy machine, three alternating runs of `State.Execute`:

| Block | Version 3 | Version 4 |
|---|---|---|
| Empty | 91 to 95 µs | 123 to 129 µs |
| 1,024 refunds | 0.70 to 0.91 ms | 1.17 to 1.19 ms |
| Events of that block | 424 bytes | 39,282 bytes |

The light client's entry is rewritten in every block, changed or not. Skipping that could save at most the 35 µs above, so it was not tried.

## What the second activation broke

Key `0x0b` holds only the latest activation. The gateway took "below the activation height" to mean version 2, and would have reported that for every block of version 3.
It now reads the first height of version 3 from the inbound history, and omits the version once that is truncated. The command line also refused a proposal that was
approved at version 3, although version 4 executes it.

## What stays

A gateway still pins the block of an unsettled transfer, and copies unsettled batches after a gap. A transfer's proof and `GetSentBatch` need those, and so do the
settlements of earlier versions. A version 4 block whose settlements only acknowledge packets with a zero share has no `settlements_paid` event, and no header shows
the version, so the fee receiver's statement treats it as an earlier block.
