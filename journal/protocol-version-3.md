# Protocol version 3

## Problem

Two tests failed on release 0.2.0. In one, the approvals of an abandoned `RecoverClient` were wrapped in a new transaction after a
set change. The light client trusted the retired set again, and escrow no longer covered the vouchers. In the other, an inflow
limit of one transfer credited two in adjacent blocks, because a fixed window ended between them. Deployed wallets had to keep working.

## Showing the version

| Option | Result |
|---|---|
| A trailer field | Every 0.2.0 client refuses the header. |
| A field of the proven parameters | Their decoder refuses trailing bytes, so no 0.2.0 wallet could sign. |
| A new key of the protocol tree | Chosen. It costs one query, which only governance and `status` make. |

A 0.2.0 client also refuses `genesis_version = 3`. That key only selects the header format, so a new network's file says 2.

The trailer must keep version 2's activation height, which the old state forgets once version 3 is due. The obvious fix, a new
state field, changes the root of the block before the activation. Validators of 0.2.0 still execute that block, so an early
approval could finalize a block that this release cannot replay. The height is therefore not hashed: a restored state takes it
from its block's trailer, and all new keys are first written by the activation block. The upgrade test's data includes a ledger
whose old validators stopped at exactly that point.

## The flow limit

| Option | Most net flow in one window's length | State per direction |
|---|---|---|
| Fixed windows | Twice the limit, plus earlier opposite flow | 2 amounts |
| Token bucket | Twice the limit | 1 amount |
| Net flow of the trailing window | The limit plus earlier opposite flow | 1 entry per block |
| A stack of flow that is not yet offset, in 24 buckets | The limit | 25 entries |

The trailing window looks sufficient, but an outflow of X allows an inflow of X plus the limit in the next block, and the interval
that starts there exceeds the limit. The stack has the highest net flow of any interval that ends now. Its cost is that a round trip
larger than the limit no longer fits, and that quota returns up to 1/24 of a window late.

A refund needed care. If a credit has offset part of an entry, refunding one of its packets would return that quota twice, so
such an entry takes no refund of earlier packets.

## Declines

Events could not change, so none names a cause.

| Option | Result |
|---|---|
| Read the destination's current parameters | Wrong as soon as governance resumes the denom. |
| Prove the parameters at the delivery's height | Validators keep only their latest three states. |
| Keep each denom's last 16 policy changes in the tree | Chosen. Any later state proves the cause. |

On an ordered channel under an inflow limit, the history cannot tell the declined packet from its successors. That cause is `unknown`.

The backlog alert reads the source, which never learned of a wholly declined batch: its receipt settled nothing, and was therefore
invalid. Joining both ledgers' metrics would need a series per batch, so version 3 accepts that receipt once.
