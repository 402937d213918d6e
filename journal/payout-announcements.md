# Edited rows without the store

## Problem

With a lost, restored or second [store](payout-store.md), two kinds of edited row were paid twice.

1. The earlier payment had executed, and the receiver, denom or amount had changed. The search compared only equal payments.
2. The earlier transaction was still pending, and any cell had changed. The replacement then had other bytes.

## Executed payments

No event shows a nonce, so the only test of an ID is to rebuild the transaction with it. We had rejected that for all pairs because of its
cost, and now pay it: one hash per new row and unattributed payment. A store that made all its payments has none. 100,000 new rows
against 100,006 such payments took 140 s instead of 24 s. An index would need the nonce in the events, which version 3 does not change.

## Pending transactions

A run cannot tell a withheld transaction from none. It must wait for an expiry, or the ledger must know something.

| Option | Result |
|---|---|
| Wait for the end of the 2-minute window | Not built. Any store may be an old copy, so every run would wait a minute on average. |
| A 12-block window, and wait only if the store's inode, change time or boot ID differ | Built and discarded. Two alternating stores both look current. The shorter window also gave an unchanged row other bytes than its pending transaction of 0.2.0. |
| An account sequence on every row | Not built, because it is unsafe even for unchanged rows. A lost run signed A with n and B with n+1. A new run signs B with n, and that makes the old B executable. |
| A sequence only on each round's first row, and submit the others after it | Not built. It costs no fee, but no event shows the number, which multiplies the search. Release 0.2.0 would not recognize that row, and would pay it again. |
| The ledger executes one transaction per sender and nonce | Not built. It is the best for users, with no fee and no wait. It adds a second replay entry to every transaction, and changes checkpoints and the meaning of `duplicate`. Consider it for a later version. |
| **A sequenced send to oneself before each round** | Chosen. Rows keep the bytes of 0.2.0, and the sequence also excludes a concurrent store. |

`payout/announcement.go` has the argument. Its details:

- One announcement per window would cost less, but a backup from the middle of that window would have the announcement and lack
  later rows. Each round therefore has its own, stored in the same transaction.
- The memo has the sum of the first 8 bytes of the round's transaction IDs. Another store subtracts the payments that it sees, and
  does not wait once the sum is zero. A count would be wrong after an unrelated `send` of the key.
- The next round is announced while the previous one waits for its block, so a large file needs one more block in all.
- A service signs an expired withdrawal again in every window, which used to be free. It now does so only if the balance covers it.
  A withdrawal that the source rejects for another lasting reason, such as a frozen client, still costs one minimum fee per window.

## Mistakes

- The first version read the protocol version from the header, which says 2 on a version 3 ledger. It announced nothing, and the new
  tests of withheld and concurrent payments failed.
- A second reader found that `--first-height` above an announcement hid it. A test confirmed that. The current window is now always read for announcements.
- Generated variants of a paid file showed that a memo in decomposed Unicode counted as changed. IDs had the same defect. Both are now compared
  in composed form. A decomposed ID that 0.2.0 signed therefore has another nonce: without its journal, an executed payment is refused as
  unattributed, and a pending one counts as an edited row.

## Measurements

4+4 validators, a gateway and the command on 20 cores of a busy 32-core machine, with default intervals. The two builds alternated on one network.

| Run | Before | With announcements |
|---|---|---|
| 3 sends, new store | 6.0 s | 4.0 s, because the wait of two blocks is gone |
| 3 sends, with the store | 2.0, 2.0 s | 4.0, 4.0 s |
| 100,000 transfers | 15.3, 23.7, 23.5 s | 23.6, 24.4, 24.3 s |

The transfers end at a 12 s block, so these runs do not resolve a difference of one source block. Only the first began in mid-slot.

Of 73 variants of a paid file, 32 gave the same result and 41 were refused, with the store and without. None paid again. The binary of 0.2.0
recognized all payments of this build.
