# Protocol version 4: payment IDs, and facts that a client can prove

**Problem.** `payout` and the example exchange had 51 recorded bugs, and two of the known issues could pay twice. All came from one design: a payer
searched history to learn that it had *not* paid. That is a negative, so it depended on who answered, on what was pruned, and on what another
process still had pending. The TypeScript recipe had no such search, and paid 1,000 of 1,000 withdrawals twice after a database restore.

**Decision.** The ledger enforces it: one transaction per sender and payment ID, ever. docs/protocol.md has the rules. This file has the choices.

| Question | Options | Choice and reason |
|---|---|---|
| Where do used IDs live? | The protocol tree; a sparse Merkle tree on disk; a log with a running hash | The log. A tree would prove absence, but every relay proof would deepen with it, and each payment would cost about 28 random disk writes at 200 million IDs. Absence is needed only for the cross-ledger check, which attestations cover. Reasoned, not measured. |
| Which running hash? | One link per block; a Merkle accumulator over chunks; one link per record | Per record. It does not depend on how blocks divide the log, so a genesis can start with one. A download that runs backward from the head verifies each chunk alone, from any peer, so no tree is needed. |
| Record | 20 + 4 bytes; 19 + 5 bytes | 19 + 5. A 4-byte height overflows in 13 years at 100 ms blocks. 152 bits leave 124 against 2^28 targets. A sender that spends 2^76 hashes on a collision only blocks an ID of its own. |
| How does a deterministic core read a disk? | `FindRecord` returns an error; it never fails | It never fails. An error in execution would have to become "skip" or "invalid block", and either forks the validator. The index repairs itself or ends the process. |
| Block quota | N/4; N/2; a governance action | N/2. The pool weighs a transaction by its scarcest resource, and heavy senders share a quarter of the rate. At N/4 one hot wallet would get 2,500 payments/s, below the 3,000/s burst. |
| One form for both kinds of sender | Two domains; a tag | A tag: 0 where an account has its threshold. |
| Displaced roots | A hash chain in the state; an event | An event. `events_root` already proves a block's list complete, and nearly every block has a header, so a chain would skip nothing. |
| Does a replacement win? | The proposer drops the original; block order decides | Block order. Bundles are immutable and shared with other senders, so dropping one transaction makes voters fetch a new body, and a proposer has usually executed the original in its draft already. A higher fee therefore helps today only when the minimum has risen. Ordering by fee is separate work. |

An unkeyed transfer pays for IDs with one nil check: the ID and its key are in `transactionDetails`, which plain payments do not allocate.

## The review

A reader who did not write the specification (a model) reviewed it by reading. The payment ID encoding and execution were drafted during that review, and
committed after it.

| Finding | Result |
|---|---|
| A transaction that is signed in the first five minutes is skipped, stays valid, and executes after an old announced payment. | Clients sign only after the delay, and `payout` only after its search has covered it. |
| With one ledger at version 4 and one at 3, a 0.3.0 payer on the latter cannot recognize a new payment. | `payout` waits for both ledgers. |
| A gateway can replay old attestations of "unused". | They must be at or above a tip that was confirmed during the call. |
| `payout` folds the case of an `id`, and the SDKs do not. | Not unified: folding would merge case-sensitive identifiers such as base 62 counters, and lose a payment. A row's identifier is its normalized `id`, and the command line looks up both spellings. |
| `SealHistory` in a version 3 block would split old and new binaries. | Such a block is invalid. |
| 0.3.0 retries `obsolete_version` forever. | An announcement gets `unauthorized`. |
| IDs of a genesis have no proof. | They give a final error. |
| Governance cannot lower the ID quota alone: at most 41 GB of log a day. | Not changed. New accounts grow twice as fast at the limit, in memory, and the minimum fee prices both. |

## Cost for transfers without an ID

Commit 1a10dd4 alternated with release 0.3.0 on an idle 32-core machine: 7+7 validators, a million accounts, and 40,000 batched transfers/s for 24 s in each direction.

| | 0.3.0 | Version 4 |
|---|---|---|
| A source validator's CPU per transfer, mean of both ledgers | 39.8, 35.3 and 34.2 µs | 34.8, 35.3 and 33.7 µs |
| p99 of the slower direction | 14.86, 14.53 and 14.40 s | 14.43, 14.47 and 14.35 s |

The difference is within the spread. It includes every other change of that commit, such as the compressed balance trie.

## What was not deleted

The plan was to delete the command line's seccomp filter with the announcements. It does not serve `payout` alone: it keeps a crash of `transfer` or `send` without an ID, as a
container's first process, from exiting with the code that permits signing again. Each way to remove it either reopens that double payment or refuses such commands in containers, so it stays.
