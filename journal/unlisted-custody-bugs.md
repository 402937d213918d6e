# Verdicts on the unlisted faults of the custody service

Reviews of release 0.4.0 raised these faults and leads, which its known issues lacked. The verdicts are a model's, by reading unless the linked file names a test.

## Faults and leads

| Fault | Verdict |
|---|---|
| A statement trusts two gateway operators. | [Fixed](bugs/one-line-address-file-trusts-gateway-index.md). The service never asks for that, so `completeness` is always `proven`. |
| A lost deposit address starts at the next block. | [Fixed](bugs/custody-lost-address-skips-deposits.md) for a derived address that the backend registers again. Nothing can find an address whose customer ID nobody repeats. |
| PgBouncer hides a failover. | [Fixed](bugs/custody-paused-replica-misses-failover.md) |
| Rows that await the signer exceed `per_day` across midnight. | [Fixed](bugs/custody-waiting-withdrawal-exceeds-daily-limit.md) |
| A new database undercounts a day after wrong clocks. | [Fixed](bugs/custody-day-undercounted-after-wrong-clocks.md) |
| A bulk registration answers 409 after it has written. | [Fixed](bugs/custody-refused-bulk-registers-addresses.md) |
| A cold sweep above the signer's limit never executes. | [Fixed](bugs/custody-cold-sweep-exceeds-signer-limit.md) |
| A lower validity, or other settings on one replica, break the wait for forgotten transactions. | [Fixed](bugs/custody-changed-settings-shorten-wait.md). Each replica still applies its own limits. |
| A hanging signer leaves withdrawals without a waiting reason. | [Fixed](bugs/custody-hanging-signer-hides-waiting-reason.md) |
| The default memo publishes the withdrawal's ID. | [Fixed](bugs/custody-memo-publishes-withdrawal-id.md) |
| An SDK repeats an ID that the service paid under another spelling. | [Fixed](one-text-one-payment.md). The SDKs' IDs stay per ledger, as documented. |
| With `program = "payout"`, each admission hashes every earlier payment. | [Listed](bugs/new-id-is-compared-with-every-earlier-payment.md), with an expected failure |
| Without limits, the token can empty the hot wallet. | Not a fault: the token is the authority to withdraw, and the guide's configuration has a limit. No default amount suits every denom. |
| A backend's counter repeats after its own restore. | Outside the service's contract, which is that an ID names one withdrawal. A reused ID with equal content is byte for byte a retry. |
| With both databases lost, forgotten withdrawals have no event. | No fix is possible: the ledger has only a hash of the ID. The payments are in the hot wallet's statement. |

## Limits that remain

These are true, and the manual states each. None breaks a promise of the trust model, so none has an expected failure.

| Limit | Why it stays |
|---|---|
| No withdrawal is accepted or signed while either ledger is down. | [Otherwise an ID could be paid twice](bugs/custody-stored-withdrawals-need-other-ledger.md). |
| A lone replica accepts nothing for up to 36 s after its start. | Its database may be a restored copy that lacks a valid transaction. |
| With `per_day`, a new database reads the day's blocks before it is ready. | Only they prove the day's total. The read stores its progress. |
| Deposit events of a block with 36,000 deposits take over a second. | A block's events are one transaction. It was not measured again. |

## The manual

The guide now names the certificate authority's file, the address of the metrics, `completeness`, a withdrawal above the whole inflow limit, direct payments to the hot wallet, the balances during an
outage, and that an event's `time` can vary. `ready` [is fixed](bugs/custody-reports-ready-while-ledger-is-down.md) in the product. The changelog of 0.4.0 claims too much about lost databases: see the second row above.
