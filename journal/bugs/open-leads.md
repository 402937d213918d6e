# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Deposits | `TestScripts/books` failed once on a busy machine, because `deposits` printed a deposit without its transaction ID. The lookup gives up at a source's first failure; that failure is unknown. 532 more runs passed. |
| Catch-up | By reading, a stalled validator keeps a peer's last set change after that peer was wiped, so the peer's new status can vouch for a header that its earlier snapshot source had forged. |
| Waits | One burst of 4,500 sequenced TypeScript payments at validators had not ended after 8 minutes on an overloaded machine. One refund was seen 33 s late during an upgrade. |
| Gateway | With a retention of 10 s and one paused validator, a new gateway had copied no older block after 90 s. |
| Command line | `status` of a missing file reports an invalid ID. |
| Relayer | With one current, one lagging and one dead gateway, `relayer --once` had not ended after 30 s, once. Each gateway lists the light client's roots at its own height, so [no two agree](one-validator-hides-fork-from-relayer-once.md). |
| Sequences | Beside a Byzantine validator, 46 of 2,388 waits gave `not_included` 30 to 91 s late. |

## Leads from protocol version 4

Independent testers and reviewers (models) reported these. None is known to lose funds, and none has a test yet.

| Lead | Evidence |
|---|---|
| The pool looks a payment ID up on disk before it verifies the signature, so unsigned submissions cause reads without a penalty. | By reading |
| Replacements count toward the pool's capacity although only one pays. In a backlog, pooled losers with ascending fees can all become replacements. | By reading |
| With four validators, one below its disk reserve and one Byzantine report refuse all payments. | By reading |
| Incoming transfers still consume the disk reserve. No real file system was filled in a test. | By reading |
| A gateway reports the disk reserve only as "the validators are overloaded". | Seen |
| `--id Order-8` and then `--id order-8` are two payments, but the reverse order is one, because the command line also looks up a payout row's spelling. | Seen; documented |
| While the destination hangs, a repeated `transfer --id` takes 20 s. | Seen |
| Repeating a paid ID with the denom `UUSD` is a conflict in TypeScript. The command line normalizes the case. | Seen |
| An account sequence takes 464 bytes of every validator's memory forever, for two minimum fees. | [Measured](../chosen-keys.md) |

## Leads from the new wallet path

| Area | Lead |
|---|---|
| Waits | By reading, without operator keys, a gateway that has lost its route to only one ledger looks like a halt, and costs a wallet up to one backoff. |
| Waits | A client of release 0.4.0 at gateways of 0.3.0 was 26 s late once, when its gateway paused during a relayer outage. |
| Devnets | With `--base-port 0`, a validator once found its API port taken while many other devnets were starting. |

## Leads from the tests of release 0.5.0

Independent testers (models) reported these.

| Area | Lead |
|---|---|
| Relayer | By reading, `relayer --once` may end early behind a gateway whose cache lags. |
| Waits | One run with a retention had two late waits, and a refund whose status never had `declined`. |
| Statements | By reading, a REST statement's cursor does not bind the order or the memo filter. |
| Command line | `deposits --cursor ""` is refused, and `multisig sequence` needs both ledgers. |
| Go SDK | By reading, one outage while `PayAll` builds a transaction blocks its later entries. |
| Go SDK | Through a lagging gateway, a submission may get `obsolete_version`. |
| Archive | `archive verify` ignores the manifest's checksum. It passed a manifest whose end was flipped from 384 to 380, and checked only 380 blocks. |
| Archive | A gateway still had a damaged hash of level 6 after 2.5 minutes and one restart. A validator repaired the same damage in 90 s. |
| Archive | From a mirror without `archive.json`, a gateway of an upgraded network restored only one of two copied batches within 45 s. |
| Proofs | By reading, `verify` calls a set retired that has only grown threefold, and its advice to download the proof again does not suit a past balance. |
| Monitoring | With an evaluation interval of 15 s, the stall alert fired after 133 s. The guide says 2 minutes. |
| Archive | By reading, a read error in a hashes file stops a node, and one in a partial segment's table stops its start. |
| Clients | By reading, a walk through unknown set changes keeps its position only on success, so a retry downloads them again. |
| Command line | `status` once gave no warning for a ledger that had had no block for 17 s. Twelve more queries did not reproduce it. |
| Payment IDs | With the other ledger paused, `send all --id` took 16 to over 30 s, and `--sign-only` and `status` 20 s. On a slow link, a command's lookup could outlast its 5 s, and then pay an ID of the other ledger again. |
| Payment IDs | Concurrent first runs of `payout` on both ledgers listed 16 unpaid rows as `cancelled`, although nobody had cancelled them. Each run may have reserved the ID on the other's ledger. |
| Custody | If lookups take longer than `validity`, a payment expires between its signature and its submission, repeatedly and without a `waiting_reason`. That was seen with a validity of 3 s on busy cores. |
| Custody | In a run with failovers, two withdrawal events never reached the webhook. Their rows may have been lost, and their `PUT` not repeated. |
| API | By reading, HTTP/2 frames that start no request are charged to nobody. |
| Pool | By reading, a cancel in a peer's bundle is trimmed before it is recorded, if its sender's funds are all reserved and the peer has used up its quota of failures. |
| Pool | By reading, different sequenced cancels of over 12 MiB per core can cost a proposer its round. With 21 validators, simultaneous requests can exceed the 256 MB for peers' bundles. A sender can cause the excused failure `channel_closed` itself. |
| TypeScript | On a quarter of a core, queries outlasted 150 s, and 1,089 calls piled up. |
| Custody | A second process on one embedded database fails on its port, but first changes the database's identity. The running service's next limited withdrawal took 26 s. |
| Custody | After a lost database, `GET` gave 404 for uppercase IDs that release 0.4.0 had cancelled or refunded. A repeated `PUT` gave the right state. |
| Waits | By reading, `OnRetry` may call a ledger stalled when only the gateway is cut off. |
| Archive | By reading, a segment that is completed while one of its blocks is unreadable may stay partial until a restart. On a large unsealed history, the check of a time bound may follow many parent hashes. |
| Validator | One of 76 repairs of `consensus/blocks` took 23 s to resume, and the others at most 6 s. |
| Pool | By reading, derived copies raise a voter's limit of unexpected bytes during a disk shortage too, and a pool exactly at its limit may admit one more request. |
| Gateway | By reading, an honest bulk client that resubmits expired transactions that have executed is charged for failures. |
| Custody | By reading, `refunded` does not close the other ledger, as `cancelled` does. In a second run with a lost database, ten withdrawal webhooks had not arrived 18 s after the load. |
| Validator | One validator synced only one block in 3 s after its disk was rolled back. A saturated disk is suspected. |
| Simulation | Seed 3 is the only one of 1 to 120 that fails: a wallet made 36 requests, where at most 33 are expected. It may be the listed wallet that watches two validators. |
| Payment IDs | By reading, `status` of a bare transaction ID does not read the other ledger, so it gives `cancelled` or `refunded` although that ledger may have paid the payment ID. |
