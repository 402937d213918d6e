# The wallet page made wrong statements

**Found by** an independent tester (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A declined transfer "will be delivered or refunded". | The text depended only on the state. | `Declined`, with the time of the refund. The stored payment has the optional field `refundTime`, which earlier pages ignore. |
| "About 8 seconds" while Osprey had been halted for 30 s | `quotePayment` used only the schedule. | It sets `stalledLedgerId` by the command line's rule, and the review says so. A failed quote no longer leaves the old time on the screen. |
| "No funds yet" for a funded key while the network was down | An unknown balance was an empty list. | "Balance unknown" until both ledgers have proven theirs |
| `all` offered the old balance right after a payment, and then hung for two minutes. | The review ignored pending payments. | It deducts each one that the balance does not show yet. The stored state can lag, so it compares proven heights. |
| `1.000` was 1 USD in a German browser. | The point always separates decimals. | If a language of the browser has a decimal comma, the page asks which is meant. |
| "Not a bech32m address" | The SDK's wording | "Check it for a typo" |
| The explorer called a payment that was "Not sent" unknown. | The page showed only the ID, which cannot prove an expiry. | It shows the reference of a payment that no block has executed. |

**Test.** `examples/wallet/test/wallet.test.ts` has a case for each row.

**Cost.** A quote asks for a header, since a relayed tip has no time. At first it [waited for a quorum](wallet-page-cannot-send-to-silent-ledger.md). A review queries the status of each pending payment. A clock that is far ahead makes a quote report a stall.
