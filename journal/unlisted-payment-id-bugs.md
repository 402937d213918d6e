# Unlisted faults of payment IDs and `payout`

A review of release 0.4.0 (by a model) collected faults that only the journal, a caveat or the changelog recorded. These are the verdicts on those of payment IDs.

| Fault | Verdict |
|---|---|
| An SDK pays again a row that `payout` paid as `Order-8`. | Fixed: [sdk-repays-payout-row-with-same-id](bugs/sdk-repays-payout-row-with-same-id.md). |
| A retry with the same ID on the other ledger pays again. | Fixed for a command after an executed payment: [id-retry-on-other-ledger-pays-again](bugs/id-retry-on-other-ledger-pays-again.md). After a pending one it is [listed](bugs/programs-without-claims-repeat-an-id.md), with an expected failure. The SDKs promise one payment per ledger and ID, so their case is outside the promise. |
| The SDKs do not search for payments of earlier releases. | [Listed](bugs/programs-without-claims-repeat-an-id.md), with an expected failure. |
| With `--ledger`, a run passes blocks of the other ledger that it could not read. | Fixed. `--ledger` no longer weakens any check: `TestPayoutSignsNothingWhileTheOtherLedgerIsUnreachable`. |
| `--history ignore`, too high a `--first-height` or a wrong `earlier_payments` pays again. | Outside the promise. Each is the user's statement about blocks that the program then does not read, and it exists for blocks that nobody has. |
| A row that was paid by hand without `--id` is paid again. | Outside the promise, which is one payment per ID. Nothing ties such a payment to a row. Release 0.3.0 guessed from equal contents, and had to read every block for it. |
| One base unit on Kestrel makes runs on Osprey exit with code 2. | Fixed. Funds no longer select a ledger: `TestFirstPayingLedgerBecomesTheHomeLedger`. |
| A run on Osprey waits 150 s before it reports that Kestrel has paid its IDs. | Fixed. That wait is deleted: `TestPayoutRefusesAnIDThatTheOtherLedgerHasPaid`. |
| With a lost store and a block that nobody serves, a paid row stays `unsigned`, with exit code 4. | Outside the promise. Without the block nothing can prove the row's contents, and it is never paid again. |
| Such an ID on the other ledger ends the whole run. | Fixed. Only its row fails: `TestUsedIDWithoutItsBlockOnTheOtherLedgerFailsOnlyItsWithdrawal`. |
| Package `payout` no longer retries a refunded withdrawal. | No fault. A ledger executes one transaction per ID, also if that is refunded. |
| The rebuild of `payout` deleted the tests of 47 journal entries. | No further returned bug was found, by reading the entries' titles against today's tests. Most concern signing windows and waits that are gone. The search's first height, gaps, failover, memos, spellings and other ledger have tests in `internal/migrate` and `test/upgrade`. |
| `status REFERENCE --proof` exited with 1 for the loser of an ID. | Reproduced only with an existing proof file, for which that is right. The attempt found [status-saves-proof-of-a-claim](bugs/status-saves-proof-of-a-claim.md). |
