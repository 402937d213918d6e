# Paying once without the record of earlier runs

**Problem.** `payout` knew only what its journal had, and the example exchange only its database. A renamed CSV file, another
machine or an old backup paid every missing withdrawal again.

## Payments that a block has executed

| Option | Why not |
|---|---|
| A flag to create a journal | A script would always pass it, and an old journal needs none. |
| One journal per sender in the user's directory | It is lost with the machine. |
| Refuse a row whose receiver, amount and memo were paid before | A customer who withdraws the same amount twice is ordinary. |
| Put the row's ID in the memo | The memo belongs to the receiver, which may be another exchange. |
| Search for a nonce that marks the transaction ID | 16 bits cost 65,536 hashes per row, and still give false matches. |

**Choice.** The nonce is a hash of the row's ID. For each payment in the sender's statement that equals an unpaid row,
the run rebuilds the transaction. Only `valid_until_height` is unknown, which has 151 values with 2 s blocks, so a match of
the transaction ID is exact. A match refuses the run and is not counted as paid, because next month's file may reuse both
the IDs and the amounts. The cost is quadratic in the number of rows that have the same receiver, amount and memo.

The first version searched once, for the rows that were unsigned at the start. An old journal whose transaction had expired
then missed the replacement. The search now precedes every signature.

The example has always put the ID in the memo, and must work without a gateway. It copies its own transfers from verified blocks,
with a cursor in the same database, so a backup knows which blocks it lacks.

## Payments that no block has executed yet

A signed transaction can wait in a pool, or at a dishonest endpoint, for up to 5 minutes. Nothing tells that from a first run.
These options were compared by reasoning; the first and the last were built.

| Option | Why not, or why |
|---|---|
| Wait two blocks | It proves nothing. |
| Wait 5 minutes | Every run that signs would, since any journal may be an old copy. |
| Announce each run on the ledger, as a lease | It costs a fee, and a rerun or another file waits for the lease to end. |
| Deduplicate by sender and nonce in the ledger | It changes consensus, and the meaning of a `duplicate` rejection. |
| **Sign the same bytes** | Chosen: `client.SigningWindow`. |

All transactions of a 2-minute window expire at its end, so each withdrawal has one unexpired transaction at any time. Three fields
needed care:

- `timeout_height` cannot come from the destination's tip, which moves, or from its slot, which heights fall behind for good. It is
  extrapolated from the light client's height in the window's first block.
- The minimum fee can change, and no endpoint proves an old state. Any governance operation therefore closes the rest of its window.
- The window's length and the timeout must be equal in all runs, so `payout` lost `--validity` and `--timeout`.

With default intervals on a shared machine, a first run of one send fell from 6.0 to 2.0 s (three alternating pairs), and 20,000
transfers took 12.2 s. A run that starts in a window's last two blocks waits for the next.

## Blocks before an upgrade

Validators usually prune those before the first gateway runs, so requiring them would refuse every payout on an upgraded network.
`payout` refuses a version 1 ledger instead, and then none of those blocks can hold its payments.

## A rewritten memo of a pending transaction

Another memo gives other bytes, so with a lost store both transactions executed. Waiting for the next window would rule that out, but
delays every first run by up to two minutes. A new store instead reads two blocks past the tip, which execute what validators have pooled.
A transaction that an endpoint withholds, or that a restored old store lacks, could still be repeated within its window.
[Announcements](payout-announcements.md) end that from protocol version 3.
