# Payers, pruning and liars in the simulation

## Problem

Payment IDs replaced the payout's proof of non-payment. Their tests each pinned one scenario, and the simulation had no payer, no
pruning and no false answer. The promise checker passed on version 4 without signing one ID.

## Choices

| Question | Options | Choice |
|---|---|---|
| What is the truth? | The payment log or `payments_recorded`, which a defect of the ID check could corrupt too; or the inclusions | The inclusions. Each payer's `crypto.Signer` records what it signs, which maps a transaction ID to its payment ID. |
| Who is lied to? | Everyone, which would void the wallets' latency and request bounds; or payers, and gateways about IDs | The latter. A validator lies in its API decorator. A gateway has none, so its lies are in the payers' transport. |
| When do lies end? | With the faults, or never | Never. One validator and one gateway are within the assumptions, so payers must finish regardless. |
| How is a snapshot forced? | Some or all validators prune | All. A wiped validator prefers block sync while one peer has the blocks. |

The payers raise a seed's CPU time from about 24 s to about 29 s. On an upgraded network they wait five virtual minutes, and the seed takes
47 s instead of 19 s. Only a third of those seeds therefore have payers, and the default one has none.

## Does it find defects?

| Broken build | Violations in one run of seed 1 |
|---|---|
| No lookup in the payment log | 286, of `once-per-id`, `claim` and others |
| One validator's "unused" suffices, and, in another build, an attestation's height is ignored | 2 and 9 of `claim` |
| `Pay` ignores a conflict | 24 of `claim` |

The first liar replayed only answers that it had forwarded for the same IDs, and the build that ignores heights passed. An attacker can
collect attestations for any ID in advance, so the liar now presents those of height 1 for every ID, and each row gets a late call.

## The promise checker

It decodes `"PRT4"`, the attestations and event kinds 11 to 13 from `docs/encoding.md`. The page gave every byte, but not the order of the
elements of kinds 11 and 12, which it now states. The first run disagreed with the product twice, and neither case loses funds.

- Resubmitting an executed transaction that has a sequence and an ID gives `payment_id_used`, because the replay set omits sequenced transactions.
- `status FILE --proof` wrote no proof in the state `conflict`. It now writes the winner's.

Five broken builds at once on four busy cores starved the checker's own followers: it reported progress timeouts for governance
transactions that its record shows as executed. With three at once, it caught all 22 builds in 873 s.
