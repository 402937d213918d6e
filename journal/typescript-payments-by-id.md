# Payments by ID in the TypeScript client

## Problem

The README of release 0.3.0 told a service to store each signed transaction before submitting it. An independent tester (a model) followed
that, restored the database from a backup, and paid 1,000 of 1,000 withdrawals twice. The same tester counted 280 signature verifications
per `signTransfer` with 21 validators.

## Choice

`pay`, `cancelPayment` and `findPayment` have the semantics of the Go SDK (`payments-by-id-in-clients.md`). Three things differ. The
alternatives to them were judged by reading, and were not built or measured.

- **No `PayAll`.** JavaScript callers use `Promise.all`, so each payment is its own wait, and the client merges concurrent lookups of one sender
  (10 ms, at most 256 IDs) and concurrent waits for a block. A second loop for lists would have doubled the decisions to test. The cost is one
  watch per payment and one status query per repeated payment, so the recipe pays 250 at a time.
- **A watch that claims the ID is taken stays silent.** The ordinary rule fails over at once after an unproven rejection, and each repetition is
  charged to the sender. The claim now starts the lookups, and a false one is replaced when the watch is overdue, like a silent gateway.
- **The endpoint that gave a hint is asked for its proof,** with the hints of the earlier endpoints. There is no nested search over all endpoints per hint.

A ledger before version 3 has no version key, and that key can lie above every other. The absence proof therefore accepts the last entry as its only neighbor.

Verified headers are cached by the hash of all their bytes. Only the signature check is cached; whether the signers are current is checked on every use.

## Measurements

Devnets ran on four cores of a shared, heavily loaded machine.

With 4 validators per ledger, 3 gateways and blocks of 2 s and 4 s, 12 samples each, and a new client per call:

| Measurement | Least | Median | Most |
|---|---|---|---|
| `signTransfer` and `submitAndWait` without an ID, until credited | 2,682 ms | 5,292 ms | 5,925 ms |
| `pay`, started at the same moment | 2,717 ms | 5,286 ms | 5,915 ms |
| A repeated `pay` | 126 ms | 157 ms | 323 ms |
| Time between the results of two racing `pay` calls | 41 ms | 69 ms | 147 ms |
| The same for `submitAndWait` | 45 ms | 68 ms | 134 ms |

`WITHDRAWAL_COUNT=1000 npx tsx --test sdk/typescript/test/withdrawals.test.ts` runs the README's recipe with blocks of 0.5 s and 1 s. In one run, each
withdrawal and each fee was paid exactly once: after a lost database (24 s for both passes), after an abort with payments in flight (18 s), and with two concurrent payers (20 s).

With 21 validators per ledger, ten consecutive `signTransfer` calls within one block took 1 signature verification each.
