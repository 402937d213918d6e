# The example wallet

## Problem

Customers had only the command line. A web page loses its memory at any moment, and can run twice at once, so it must pay once without a process that owns the payment.

## Options

| Option | Result |
|---|---|
| Store the intent, and call `pay` with its ID on return | `pay` signs again after an expiry. The page would need the password on each return, or a decrypted key in storage, and a payment could execute days after the user gave up on it. |
| Sign once, and store the intent with the signed bytes (chosen) | A return needs no key. An unsubmitted payment ends as `not_included` after two minutes, which its payment ID proves at any later time. |
| `localStorage` | It has no transactions between tabs and no durability option. IndexedDB has both. |
| Only a payment ID against two tabs | It does not help: a user who enters the payment in each tab makes two IDs. The store therefore refuses a payment if another was added since its review, and the next review warns of the repeat. |
| Refuse any payment while one is unfinished | A halt of one ledger would block payments on the other. |

The options were compared by reasoning, and only the chosen one was built.

## Measurements

On a shared machine, with three gateways and block intervals of 2 s and 12 s:

- Ten transfers were credited 376 to 466 ms before the time that `quotePayment` gave.
- A tab was closed before it could submit. A new tab, opened after the expiry, showed `Not sent` 1.1 s after it loaded. The automated test reaches that screen by a cancel instead, to save two minutes.
- The script has 89 kB after gzip.

The first dialog showed one arrival time, which was outdated once the user had typed the password. It now quotes again each second. Without the store's check of the payment count, the test of two tabs fails.
