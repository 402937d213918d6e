# A payout without its journal

**Problem.** `payout` knew only what its journal had. A renamed CSV file, another machine or an old backup of the
journal paid every missing row again, with exit code 0.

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
the IDs and the amounts.

**Limits.** The search waits two blocks and reads the sender's whole statement. It does not see a transaction that is
still in a pool after that. Its cost is quadratic in the number of rows that
have the same receiver, amount and memo.
