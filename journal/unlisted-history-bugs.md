# Unlisted faults of archives, the payment log and statements

A review of release 0.4.0 (by a model) collected faults that only the journal, a caveat or the changelog recorded, and testers (models) added leads. The verdicts are a model's, by reading unless they name a test or a run.

## Losses

| Fault | Verdict |
|---|---|
| Replayed blocks stay missing from the archive. | [Fixed](bugs/replayed-blocks-stay-missing-from-archive.md) |
| Blocks cannot be proven if no source has a whole group of hashes, or if one hash is lost everywhere. | The first is [fixed](bugs/hashes-split-between-archives.md). No fix is possible for the second, as that file shows. |
| A ledger with one validator cannot recover a lost payment log, and the guide said that the data directory needs no backup. | Outside the trust model: all of the voting power has lost its disk, which also holds the only state. The guide now names that case. |
| The runbook's copy of an old payment log overwrites the newer last file. | Reproduced and [fixed](bugs/payment-log-backup-overwrites-newer-file.md) |
| A retention deletes a segment that the listed archives later lose. | Outside the promise. The default deletes nothing, and the operator has chosen those archives as the only copies. No check can show that a copy will last. |

## Wrong answers

| Fault | Verdict |
|---|---|
| `status` printed no warning after 17 s without a block. | Not reproduced. With blocks of 500 ms and two of four validators paused or killed, with and without gateways, all 8 queries after 8 s and 17 s printed the stall. With all four paused, all 4 exited with code 4. A stall alone keeps exit code 0. |
| Two gateway operators can omit rows of a statement. | [Fixed](bugs/one-line-address-file-trusts-gateway-index.md) for the default |
| A refund has no transaction ID, counterparty or memo if the block of its transfer is pruned. | [Fixed](bugs/refund-row-loses-id-after-archive-repair.md) for a block that returns. Otherwise no answer is wrong: the amount is proven, and the fields are empty because their only record was deleted. |
| A scan of archives does not show a credit before its settlement. | False for Go, which proves the credit from the destination's state: `TestReceiptProvesACreditWhoseBlockIsPruned`. [Fixed](bugs/typescript-misses-credit-without-index.md) for TypeScript. |
| A repeated `governance submit` of an executed recovery exited with code 3. | Reproduced and [fixed](bugs/governance-repeat-rejects-during-outage.md) |

## Hangs

| Fault | Verdict |
|---|---|
| Followers and waits retry for ever a block that nobody serves. | Reproduced, partly fixed and [listed](bugs/followers-wait-for-lost-blocks.md), with an expected failure |
| A lookup in a damaged payment log blocks execution until a peer has the file. | Outside the trust model if no peer has it, since every validator's copy is then damaged. Any answer without the file could pay an ID twice. With one such peer the wait ends: `TestDamageWhileRunningNeverMakesAUsedKeyUnused`. |
| An archive that lists a balance snapshot and never sends it delays a statement by 33 s. | No hang. That is the reader's two timeouts for any silent source, and the statement is then right. A shorter timeout would make a slow link read all later blocks instead. |

## Leads

| Lead | Verdict |
|---|---|
| `seal-history` ignores heights that are still being converted. | [Fixed](bugs/archive-verify-calls-converting-blocks-lost.md) |
| A hanging archive and an unfillable newer gap block older gaps. | [Fixed](bugs/silent-archive-blocks-older-gaps.md) |
| A lost manifest rescans all history under the write lock. | [Fixed](bugs/lost-manifest-rescans-all-history.md) |
| One unreadable old sector stops a node. | [Fixed](bugs/unreadable-sector-stops-node.md) for a sector of a sealed segment |
| A gateway's hashes file lacked hashes at offset 4096. | A truncation gives that state, and its repair is [fixed](bugs/lost-hashes-wait-for-the-scrub.md). The original record is lost, so its cause is not certain. |
