# How a relayer survives faulty validators

## Problem

A relayer has 1.8 s between the last source block and the destination's slot. In that time it relies
on a listing of batches, a listing of receipts and the answer to an offer. None of them is proven.
A validator that hides a batch or answers `known` produces no error and no timeout, and a miss costs
12 s on Osprey.

## Options

- **Prove the listings.** Not built. Completeness needs a proof per entry, or range proofs, on every
  block for each of 500 relayers, and it still says nothing about a false `known`.
- **Ask more than a third of the validators every time.** Not built. It multiplies requests by 3 at
  7 validators and by 7 at 21, also when nobody lies.
- **Keep one validator until a lie is detected.** Not built. A false `known` shows only when the block
  lacks the message, which is after the slot, and a hidden batch never shows.
- **Change validator with every listing and every round of offers, and keep no conclusion.** Chosen.
  Three rounds fit into the 1.8 s. They run only within 2 s of an Osprey slot, because elsewhere a
  lost round costs nothing. An idle relayer makes 953 requests in 122 s.

Slow and dead validators are a separate matter: those requests are hedged after 250 ms.

## Measurements

`go test ./internal/relayer -run TwoFaulty -v -count 5`: one relayer, 2 of 7 validators faulty on each
ledger, real state machine and relay pool, virtual time with 5 ms per request. Each number is the
transfers, of 100 sent at the worst moment, that missed their slot in one run.

| Fault | Random validator, not the previous one | + suspend when behind a verified header | + fixed cycle |
|---|---|---|---|
| paused; slow; corrupt messages; empty responses | 0 0 0 0 0 | 0 0 0 0 0 | 0 0 0 0 0 |
| cut off from its peers | 6 10 5 7 6 | 0 0 0 0 0 | 0 0 0 0 0 |
| answers `known` | 1 0 0 0 2 | 0 0 0 1 2 | 0 0 0 0 0 |
| postpones offers | 1 0 0 0 1 | 1 3 1 0 0 | 0 0 0 0 0 |
| hides entries | 1 0 1 0 0 | 0 0 0 1 0 | 0 0 0 0 0 |
| invents receipts | 0 1 3 0 0 | 1 0 2 0 1 | 0 0 0 0 0 |
| hides entries and answers `known` | 7 8 8 7 8 | 8 13 7 9 7 | 15 7 0 0 0 |

## What was wrong

- The first guess was that rotation makes a check for lagging validators unnecessary. But a validator
  that is cut off from its peers gives the most harmful false answers: as a source it hides new
  batches, and as a destination it accepts uploads that reach no proposer. Comparing its height with
  the last verified header removed those misses. Claimed heights are never compared with each other,
  because one Byzantine validator could then disqualify everyone else.
- The fixed cycle is not better in every run. With Byzantine validators on both ledgers, the two cycles have the same
  length, so a relayer whose orders interleave badly stays unlucky (15 of 100). The mean fell from 8.8
  to 4.4, and every single fault went to 0. A second relayer has independent orders.
- Validators list no state at height 0, so the first version could not deliver to Osprey's first
  block. The relayer now treats height 0 as empty.
