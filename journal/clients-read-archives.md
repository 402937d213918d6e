# Clients read old blocks from archives

## Problem

A client read every block from the API, verified it by its commit, and decided from who had answered whether a missing one was pruned.
A network file that pinned a later set could read nothing before it. The example exchange had 266 lines that passed unreadable blocks and searched them later.
Offline `verify` could not tell a genuine old proof from a forgery with retired keys: the genesis file accepted both, and a current file neither.

## Options

| Question | Options | Choice |
|---|---|---|
| Where a block comes from | Archives only; the API only; both | Both. Nodes of 0.3.0 have no archive, a proxy may not route `/archive`, and one block costs one API request against up to six. Ranges of 128 blocks that are 256 blocks old use segments first. |
| The time of a block without votes | Its own header's time, which is one block early; the `commits/` files, which need old sets; the next header's time | The next header's. It is the median of the same votes, and the accumulator binds it. A proof's link therefore passes through the successor. |
| A status that no index has | A retryable error; a scan | A scan of the validity window, and then up to the settlement. A complete scan also proves `not_included`. An ID alone has no window, and gives the error. |
| When a proof is anchored | Always; only if the current set did not sign | Only then. Most files keep the formats that 0.3.0 opens. |
| The exchange's pending ranges | Move the cursor back; read them once | Read them once. Release 0.3.0 stored no deposit IDs, so a second read would credit twice. |
| A month's statement without later blocks | The gateway's index for the later rows; a saved balance proof | The saved proof. The index would let one gateway falsify both balances. [Balance snapshots](balance-snapshots.md) later made the saved proof unnecessary. |

No speed was measured. The machine was shared, with a load average above 100. `TestLongRangeIsReadFromSegments` shows only that the API serves under two thirds of 900 blocks.

## What failed

- `GetEarliestHeight` first returned 1 for every network of version 4. Its callers use it to see what endpoints retain, so the audit got `GetFirstGaplessHeight`.
- `FindOldestHeightFrom` first became the strict `FindGap`. `payout --ledger` needs the payments after a gap while a gateway is down, so both now share one search with two rules.
- A fallback to archives after every `unavailable` dialed each crashed validator twice. It now needs a listed mirror, or an endpoint that lacks or cannot prove the block.
- Two audit tests expected a failure after pruning, and succeeded: a validator deletes whole segments, so its archive still had the blocks that its API refused.

## Not done

- The search for a gap and the claims of the oldest height remain, because an upgraded network keeps its gaps and programs call `FindGap`. So does the check of `Proofrelay-Upstream-Failed`: without it, a gateway of 0.3.0 could make a client skip a deposit. The client's own download of parent hashes is deleted, since the archive's reader does the same.
- The credit's block of an acknowledged transfer is not searched in archives.
- `FollowEvents` reads one page of 256 blocks at a time, so it uses at most three of the reader's eight workers.
- A balance proof file is not anchored. Offline it needs the network file of its time; `Ledger.VerifyBalanceProof` checks one of any age online.
- No TypeScript test opens a proof under a seal.
- `balance --at` writes no proof file.
- The TypeScript client reads no archive, and its offline check ignores what a checkpoint retires.
