# Paying a file of withdrawals exactly once

## Problem

A loop over `transfer` pays twice after a crash, and decrypts the key once per row. A ledger deduplicates only identical
bytes, so the command must remember which bytes it signed for which row.

## What identifies a row

| Option | Outcome |
|---|---|
| The line number, or a hash of the file | Sorting or appending changes it. |
| The row's contents | Two equal withdrawals are legitimate. |
| A nonce derived from the row, and no journal | The transaction ID also covers the expiry, which a later run cannot know. |
| A required `id`, in a bbolt journal | Chosen. bbolt also supplies the lock against a second process. |

The first version dropped leading zeros and letter case from IDs, and we took that for enough. A variant of the file with `1001.0`
for `1001` paid all three rows again. No normalization covers an ID that became a date or was rounded. A new row that equals a
paid one whose ID has left the file is therefore refused.

## Rows per block

20,000 rows, 4+4 validators and a gateway, default block intervals. One run each, on a shared 32-core machine.

| Signed and not yet included | From Kestrel (2 s) | From Osprey (12 s) |
|---|---|---|
| At most 5,000 | 12.0 s | 59.8 s |
| 10,000 per second of block interval, at most 20,000 | 12.0 s | 24.0 s |

The rest is block time: the command looks for credits once per source block.

## Other commands

Same machine at a load average of 24 to 40, 7+7 validators, after one such payout.

| Command | Small input | Large input |
|---|---|---|
| `status ID`, with `--proof`, `verify` | 0.05, 0.06, 0.03 s | |
| `balance` | 0.06 s | 1.2 s for 100,000 addresses |
| `deposits` | 0.07 s | 3.4 s for a million addresses |
| `statement` | 0.06 s | 0.37 s for 40,000 rows |
| `keys list` | | 4.1 s for a million addresses |
| `payout` of a paid file | | 0.27 s for 20,000 rows |
