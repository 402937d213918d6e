# The losers of a payment race and the pool's capacity

## Problem

The design requires that the losers of a race cost no honest proposer its round and no other sender its slot, even if every
payment is signed twice. The pool's unit tests showed that losers are not charged and do not fill a block, but nothing had
measured a real network.

`scenarios/payment_races.json` signs each of 3,000 payments per second twice on each ledger, first from many senders and then from
one, beside 500 transfers per second without IDs. The two transactions go to different validators at once. A pool seals its bundle
only every 192 ms, so both are almost always accepted: 86 of 575,618 pairs got `payment_id_pending`. That scenario passed at once.

Reading the pool showed why it could hardly fail. The default limit of 40,000 transactions per second is six times the load. A
bundle stays whole while half of it can execute, and all of its weight counted toward the capacity of one block, the losers' too.
`scenarios/payment_races_near_limit.json` lowers the limit to 8,000, of which the winners use 81%, and it failed.

## Measurements

All runs had 7 validators per ledger on one 32-core machine, which other work kept at a load average of 25 to 80. Each row is one
run, so the latencies are only indicative. "Late" counts the transfers without an ID that missed their slot.

| Limit | Signed twice | Losers count | Failed rounds | Overloaded requests | Late | p99 without IDs | Validator CPU per transfer (Kestrel) |
|---|---|---|---|---|---|---|---|
| 40,000 | no | yes | 0 | 0 | 0 | 14.05 s | 52 µs |
| 40,000 | yes | yes | 0 | 0 | 0 | 14.43 s | 77 µs |
| 40,000 | yes | no | 0 | 0 | 0 | 14.18 s | 82 µs |
| 8,000 | no | no | 0 | 0 | 0 | 14.05 s | 46 µs |
| 8,000 | yes | yes | 0 | 630 | 5,102 of about 36,000 | 16.66 s | 51 µs |
| 8,000 | yes | no | 0 | 0 | 0 | 14.11 s | 83 µs |

In the second run, one block of each ledger took about 1.1 s from its slot to its commit. That did not recur, and its cause was not
traced. The same run had body syncs of up to 340 ms, against 23 ms in the first.

## Options

1. **Omit the losers from the pool's weight.** This was chosen. A loser never uses a block's capacity, because the proposer repacks
   or skips it. The rules for a peer's failed transactions still bound the memory: beyond a small quota, at least half of a
   peer's bundle is reserved.
2. **Omit every transaction without a reservation.** This was not built. It would also give more room to a customer that spends the same funds
   through several validators, which no promise needs.
3. **Trim every bundle that has a loser.** This was not built. Each validator would make its own variant of nearly every bundle, and
   the others would fetch those.

## What remains

A race still costs about 30 µs of CPU per transfer, and Osprey's mean time from slot to commit rose from 98 to 234 ms. Pools trim
bundles that are mostly losers, and announce the result, so peers fetch bundles that add nothing. In about 60 s, one validator
fetched 1,891 bundles and discarded 1,734. A replacement (a cancel or a higher fee) is reserved, so it still counts toward the capacity.
