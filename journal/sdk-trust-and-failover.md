# SDK: trust and failover

An exchange pays real money on the SDK's answers, and any one validator may lie. A proof shows that something happened.
It does not show that an answer is recent, or that something did not happen.

## Design

| Option | Why not, or where it is used |
|---|---|
| One validator, with proofs | Used for blocks and events. Alone, it lets a Byzantine validator hide a transaction or serve an old balance. |
| Equal answers from a quorum, without proofs | Not built: honest validators differ by a block, and every block would be downloaded several times. |
| Proofs, plus a quorum for absence and freshness | Chosen. A positive answer costs one request; only a negative one asks everybody. |
| Prove `not_included` by scanning the validity window | Not built. It needs no statement, but is about 33 MB at 3,000 transfers/s (300 s at 37 bytes each). |

Quorums count endpoints, because the network file does not bind a URL to a key. That is enough for answers that are
not final. `not_included`, the one negative answer that permits a second payment, counts signed voting power.

## What the first version got wrong

The tests put real API servers behind a transport that edits, delays or replays responses. No forged proof from outside
a validator set passed, but each of these failed:

| Defect | Wrong assumption | Fix |
|---|---|---|
| A new client accepted blocks signed by a retired set. | Set changes need downloading only when a header names an unknown set. But the pinned set is known, and its keys need not stay secret. | Before the first verification, adopt the changes that most endpoints serve. The first valid change is not enough, since retired keys can sign another. |
| One validator could receive every resubmission and drop it. | A validator that answers is working. | Draw a validator for submissions in each slot. |
| One validator could feed a backlog one block per request. | The same. | Draw another after a page that is both small and old. |
| A transfer that only an archive validator retained was `unknown`. | The fastest two thirds suffice. But "not found" is the fastest answer. | Wait up to 3 s for all, once an answer shows pruning or has a statement. |
| A balance could predate a transfer just reported as saved. | The same. | Never return a height below a verified header. |
| One Byzantine validator chose the rejection code, and with two others unreachable could claim pruned history. | Confirming a rejection confirms its code; too few full histories imply pruning. | Use the most common code; require more than a third to claim pruning. |
| With a wrong network file, waits hung silently. | Every failure is temporary. | Stop once most validators serve an untrusted set. |
| Redirects were followed, repeated endpoints counted twice, retry delays were ignored, and unrequested events were passed on. | | Refuse, refuse, wait, drop. |

## Status of many withdrawals

Signing a burst of 20,000 withdrawals took 0.46 s, and submitting them 0.23 s. Checking them took
40 times as long as signing: each proof carries its whole batch, so 1,024 transfers downloaded and verified the same
events 1,024 times. `GetStatuses` applies each verified event to every transfer that the caller asked about.

| 20,000 acknowledged transfers, 4+4 validators, alternating runs | Wall time | Client CPU |
|---|---|---|
| `GetStatus` for each, 16 at a time | 18.1, 20.5, 15.1 s | 88, 83, 88 s |
| One `GetStatuses` | 49, 68, 50 ms | 0.30, 0.28, 0.30 s |

The gain is the number of the caller's transfers per batch, so there is none for transfers in separate batches. The
machine had 32 cores and a load average of 32 to 46.

Two gaps remain. Transactions that are in no block cost a request per validator each (5 to 6 s for 20,000); closing that
needs a bulk API method. A backlog verifies every header's signatures (2,700 blocks/s with 21 validators on 2 cores).
Following block hashes back from one verified header should be faster, but would leave each block's vote times unverified.

## The example's crash test

A kill at a uniformly random time would rarely land in the few milliseconds between a submission and a database write. The
test therefore kills after a random log line, with a delay whose bound is drawn from 0.25 to 256 ms on a logarithmic scale. One run had 67 kills, 4,040
deposits and 2,040 withdrawals, with 40 expired and 40 refunded transactions replaced. Two mutations each failed it at
the first attempt: submitting before storing, and storing the cursor in its own transaction.
