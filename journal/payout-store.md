# One store per sender

This replaces the per-file journal of [payout.md](payout.md) and the statement search of [payout-history.md](payout-history.md).

## Problem

Release 0.2.0 paid exactly once in two places, and each failed a reproduction.

| Case | Result |
|---|---|
| A paid file is saved under a new name, and a memo `004217` becomes `4217` | Paid again: the journal followed the name, and the search compared the memo. |
| The journal is lost, and two gateways omit the sender's rows | 14 paid for 7. |
| One of two gateways denies having a block | The example closed 40 of 40 withdrawals unpaid. |
| Two example processes behind PgBouncer | Both got the session lock, because they shared the session, and both credited. |
| Three rows after 570,000 payments | 114 MB downloaded. |

We had rejected one journal per sender because "it is lost with the machine". That was the wrong test: any record can be lost,
and the search has to cover that anyway. We had also rejected refusing a row that equals an earlier payment, since repeats are
ordinary. They are, but a store that knows its own transactions leaves only payments of unknown origin to refuse.

## Choices

| Question | Options | Choice |
|---|---|---|
| What shows that a row is unpaid? | A gateway's index, which nothing proves complete; every block | Every block, once, behind a cursor. The cursor advances in each round, or the next run would download this run's blocks. |
| Who keeps unsigned withdrawals? | The package; the caller | The caller. Otherwise a run of one file would pay the abandoned rows of another. |
| How is a second payer excluded? | A session lock; a comparison per entry; a token that each write checks | The token. The newer process wins, so a crash needs no lease to expire. Deposits compare their cursor instead. |
| Which payments are compared with a row? | All to its receiver; those with its receiver, denom and amount | The latter. The former would also catch a changed amount, but costs rows times payments in hashes for an exchange's deposit address. |
| How is a rounded ID recognized? | Per cell; per column | Per column: a tenth of all 16-digit IDs end in 0. |

A payment's height determines its signing window, so attribution takes one hash per candidate instead of 151.

Patterns cannot recognize a date that became its serial number. The check of 0.2.0 for a row that replaces an equal one in the
same file therefore stays. Of 66 generated variants of a paid file, 31 gave the same payments and 35 were refused; none paid again.

## Measurements

4+4 validators, one gateway and the client on one 32-core machine, with default intervals and no TLS. Bytes are all that the
command read, files included. The runs of three rows alternated three times; the others ran once.

| Run | Time | Read |
|---|---|---|
| 3 rows, new network | 13.3 s | 0.24 MB |
| 20,000 rows | 10.2 s | 17 MB |
| 550,000 rows | 97 s | 390 MB |
| The same file again | 10.4 s | 33 MB, which is the file |
| 3 more rows, 0.2.0 | 12.0 s | 114 MB |
| 3 more rows, with the store | 11.9 to 12.0 s | 0.23 MB |
| The 20,000 rows with a lost store | 12.7 s | 62 MB |

Small runs wait for a block of the destination. The store took 658 MB for 570,000 IDs, in JSON and half-filled pages.

## Limits

A run downloads everyone's payments since the last one. Without the store, a row whose receiver, denom or amount had changed was
paid again, until [payout-announcements.md](payout-announcements.md).
