# One text, one payment

## Problem

A ledger pays each 16-byte ID once, but a user's text has four: its exact spelling (E) and its normalized one (N), on each of two ledgers. The SDKs and `--id` signed E, and `payout` and the custody
service signed N. Each looked some of the others up first, and no lookup sees a pending payment. Independent testers (models) reproduced eight ways to pay twice, and five in which a paid text was reported as cancelled or unused.

## Decision

Package `internal/sdk/paytext` has the rules, and its `doc.go` states them. Every program keeps signing the ID that it signed before. A payer of N first *claims* each ID in which a competitor could pay. One function, `Decide`, gives the state of a text.

| Option | Verdict |
|---|---|
| Every program signs N | Unsound: SDKs of 0.4.0 and offline signers pay again under E. |
| One transaction uses both IDs | No delay, but it needs protocol version 5. |
| Commands and SDKs claim N | It would close the remaining case below, but costs every wallet with an uppercase ID a block, and merges `aB` with `Ab`. |
| A claim is a cancel | Programs of 0.4.0 report a cancel as "not paid". A marked send to oneself reads as a conflict there. |
| The first ledger always decides | A key with funds only on the second could not pay. |
| Funds select the deciding ledger, as in 0.4.0 | A stranger's dust changes the result, and `--ledger` bypassed it. |
| Each payer sets a flag, then reads the other ledger's | The first draft. A reviewer (a model) showed that both reads can be stale. |
| **The flag with the earlier block time wins** | Chosen. Finalized header times rise with the height, so no stale read or wrong clock gives two winners. It needs only an attestation if the flag's block is pruned. |

The flag is the ID that 0.4.0 used to select its default ledger, so existing selections carry over, and its runs without `--ledger` still respect Osprey as the home.

Two refinements came from asking what users of uppercase IDs would see:

- If "not paid" always needed N to be used, every refund of an uppercase ID, and every cancel by an SDK of 0.4.0, would stay undetermined forever. Once E has ended nobody can claim it, so N counts as closed a maximum validity later. Payers of N never use that shortcut.
- A payment of N without a claim is either a row of 0.4.0 or an SDK's payment of another text, and no event tells which. The SDKs fail with a conflict there. `ExactID` gives the behavior of 0.4.0.

## Measured cost

One row of `payout`, started just after a block of the paying ledger, on a devnet with one validator per ledger and the default intervals of 2 s and 12 s. All three repeats of each row agreed to 0.1 s. The first payment was timed once. The fee of a payment is 6.

| Row | Kestrel pays | Osprey pays | Fees |
|---|---|---|---|
| Release 0.4.0, uppercase ID | 2 s | 12 s | 6 |
| Normalized ID, from the home ledger | 2 s | 12 s | 6 |
| Uppercase ID, from the home ledger | 4 s | 24 s | 12 |
| Normalized ID, from the other ledger | 12 s | 12 s | 6 on each ledger |
| The key's first payment | 24 s | 24 s | 12 |

A claim on Osprey delays a row of Kestrel by up to 12 s, depending on the phase. `payout` no longer pays while the other ledger is unreachable, even with `--ledger`.

## The model

`model_test.go` runs the real `Decide` in every interleaving of every three programs, out of nine kinds on either ledger, with one or two spellings, each home ledger or none, arbitrarily stale reads, delayed transactions and refunds.
It finds a violation for each rule that is left out. It also confirms the one case that no new program can close: `payout` or the custody service of 0.4.0 has N pending, and another program signs E.
It has no clock, so the shortcut above is covered only by the shared vectors.

## The table test

`TestEachPairOfProgramsPaysOneTextOnce` has 441 cells on real processes: each ordered pair of the command line, `payout`, the custody service and both SDKs, with two stand-ins that sign what 0.4.0 signed.
It takes about 70 s on four cores. On release 0.4.0, 109 cells fail, and 54 of those pay twice. The real programs of 0.4.0 wrote the data of `TestIDsOfRelease040StillCount`.
