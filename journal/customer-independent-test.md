# An independent test of the customer features

An independent tester (a model) used the wallet page, the BIP-39 backup, `all`, external signers and the support guide on a devnet with one validator
per ledger, on a shared machine. It read the wallet's source first. No payment was doubled or lost.

## Tried, and right

| Area | Cases |
|---|---|
| Words | Upper case, commas, CRLF, a byte order mark, UTF-16, numbering. The page and the command line give the same address, in both directions. |
| Wallet in Chromium at 360 pixels | 16 spellings of amounts, a wrong prefix, a double click, a reload 0 to 900 ms after confirming, Escape after confirming, a tab closed past the expiry, a paused gateway, source or destination, a refund of `all` with the tab closed, a memo with markup. Two tabs were left to the existing test. |
| `all` on the command line | With a new, used, conflicting or cancelled ID, with `--fee`, and with no balance |
| A signer of 20 lines, from its guide alone | 21 behaviors, among them refusing, hanging, exiting, another key, a false signature, a wrong count and 50 MB of output. A payout that met swapped signatures, a hang and one refusal paid each row once. |
| TypeScript's decoder | All eight governance actions equal Go's fields, on transactions that a ledger executed. They are now in the shared vectors. |

## Found and fixed

| Fault | Fix |
|---|---|
| While its home ledger is unreachable, a voucher is in base units. A typed `1000` became 1,000 USD when that ledger returned, and only the review would have shown it. | The page clears the amount, and says why. |
| In a terminal, `keys restore` stopped at an empty line inside pasted words. By the checksum's size, 1 in 16 first halves is another valid mnemonic, and a long rest can reach the shell. | An empty line ends the input only after 24 words. |
| The wallet refused a long memo or the all-zero address only after the password, and advised `confirmUnusual`, which it lacks. | The review runs every check of signing. |
| `1 000` and `1.5.0` were said to have another unit. | The message names the separator. |
| An address with a zero-width space was refused, in a message that showed the valid address. | `validateAddress` ignores format characters. |
| The amount field asked for the decimal keypad, which in some locales has only the refused comma. This comes from reading, and was not tried on a phone. | It has the ordinary keyboard. |

## Left as it is

- While one ledger is paused, the other's first balance takes 6 to 11 s to show, because `getDenoms` waits for the symbols of vouchers.
- A signer that hangs and ignores the end of its input outlives a command that gets SIGKILL.
- [The cause of an old decline becomes unknown](bugs/decline-cause-is-forgotten.md).
