# Verdicts on the unlisted faults of pools, disks and gateways

Independent testers (models) collected these from the journal and the manual of release 0.4.0, or noted them as leads. None was a known issue. Overload is not covered here.

## Fixed

| Fault | Entry |
|---|---|
| A Byzantine proposer fills the disks during a shortage. | [proposer-fills-disks-during-shortage](bugs/proposer-fills-disks-during-shortage.md) |
| A shared page of balance proofs exceeds 64 MB. | [oversized-balance-page-fails-other-wallets](bugs/oversized-balance-page-fails-other-wallets.md) |
| The metrics port serves profiles behind NAT. | [profiles-are-public-behind-nat](bugs/profiles-are-public-behind-nat.md) |
| Two statements with balances delay all lookups. | [balance-sums-hold-read-slots](bugs/balance-sums-hold-read-slots.md) |
| One address's unfunded requests fill a core. | They took half of one, but [expired ones did](bugs/locally-rejected-transactions-are-free.md). |
| Watches on a stalled disk exceed the thread limit. | [stalled-disk-exhausts-threads](bugs/stalled-disk-exhausts-threads.md) |
| An overfull pool drops peers' governance bundles. | [full-pool-drops-governance-bundles](bugs/full-pool-drops-governance-bundles.md) |
| An ordered backlog fills the relay pool's reserve. | [ordered-backlog-fills-relay-reserve](bugs/ordered-backlog-fills-relay-reserve.md) |
| A validator panics when its consensus listener lacks a descriptor. | [failed-accept-crashes-validator](bugs/failed-accept-crashes-validator.md) |

## Listed with an expected failure

| Fault | Entry |
|---|---|
| Eight addresses forge a congestion. | [delayed-handshakes-forge-congestion](bugs/delayed-handshakes-forge-congestion.md) |

The two floods of the known issues stay open. Each has had an attempt that failed: [many connections](bugs/floods-on-many-connections.md) and [short connections](bugs/connections-multiply-request-rate.md).
The second was narrowed, since handshakes are now charged to their address.

## True, but no promise of the released trust model is broken

These verdicts are from reading, and nothing was changed.

| Fault | Why |
|---|---|
| Processes that share a disk can fill it, and a minority below its reserve exits in the end. | The trust model says that a validator exits on a full disk, and that progress needs two thirds running. A reserve cannot know its neighbors, and a minority cannot refuse blocks without halting the ledger. |
| A lookup in a damaged payment log waits while no peer has the records. | Every copy of synced data is then lost or unreachable. Any answer could pay an ID twice. `TestLookupWaitsUntilAPeerSuppliesTheDamagedSegment` shows that it resumes. |
| Chosen receivers make blocks four times as expensive, and proofs six times as large. | Both are bounded, and the trust model lists expensive blocks as a cost in time. The one failure that followed, the oversized page, is fixed. The rest needs another trie, and so a new protocol version. |
| Payment IDs are never pruned, so a customer can add 41 GB a day. | The customer pays for each, and pruning would break "an ID pays once". An ID takes 36 bytes beside about 320 of its transfer's history, and the disk reserve stops both before a disk is full. |
| The payment filter passes 70% of unused IDs at a billion. | The computation is right, and docs/sizing.md now has the figure. It follows from the [budget of 300 MB](payment-log-on-disk.md), and costs a read of the index, never a wrong answer. |

## Without a verdict

A validator with a rolled-back disk once [synced one block in 3 s](final-recorded-check-of-release-0.4.0.md#other-runs-that-failed), on a disk that was saturated. No reproduction has been tried, so it stays a lead.
Restarting one under delayed syncs would show whether it catches up faster than its ledger grows.
