# Submitting through a gateway

## Problem

A validator that stops, is cut off or lies after accepting a transfer cost that transfer a slot: 22 to 24 s instead of 14. A gateway
also mixes thousands of wallets with abusers in requests that come from one address.

## Hiding a faulty validator

Latency is at most 14 s plus the time that a transfer needs to reach an honest validator's broadcast, whether or not a slot passes
meanwhile. So the goal is to bound that time, and not to catch a given slot.

| Option | Cost without faults | Cost of one fault | Result |
|---|---|---|---|
| Resubmit after a block lacks it | none | 12 s on Osprey | the last resort |
| Send to two validators at once | both bundle it, so every validator verifies it twice and the block skips a copy | none | not built |
| Send to two only just before a slot | the same, for 2% to 12% of the traffic | no lower maximum, by the argument above | not built |
| Send to a second validator 400 ms later | one lookup, since it already has the first one's bundle | 400 ms | chosen |

These are reasoned, not measured. `TestFaultyValidatorsCostNoSlot` runs the choice on a fake clock against pairs of paused, dropping
and falsely rejecting validators. It found that the first version only *preferred* another validator for the second copy: when that
one was paused or rejecting, failover returned to the dropping one, which accepted again. The first validator is now asked last.
Two dropping validators in a row still cost one slot, once, and are then demoted.

A gateway stays with one validator. Spreading batches would give the ledger 21 small bundles per flush instead of 4 large ones.

## Order

Failover and resubmission can break the order of one sender's request. The promise checker found it three times.

1. In a request `a1, x, a2` whose `x` expired, a validator dropped `a1` as overtaken and kept `a2`, and the resubmission executed `a1`
   second. Copying that rule into the gateway was the wrong fix: it left 19 of 1.04 million accepted transfers unexecuted. Validators
   now know that `x` overtook nothing, and the copy is gone.
2. 59 inversions remained. In those traced, `a1` failed at first and `a2` was accepted, after which the gateway offers `a1` again. Now
   a validator that accepts part of a sender's request decides all of it, and such requests are not resent while a block is unseen.
   The price is that one lying validator can reject part of a request with several transactions of one sender.
3. On a machine at a load of 200, 338 of 685,689 were inverted, in runs around one block. A validator that receives the bundle after
   `x` expired still cannot know that it overtook nothing. It now drops `a2` with `a1`, so the resubmission bundles both in order.

A fourth case was found by reading and reproduced in a unit test. A resubmission pooled `a1` and refused `a2`. If the next block lacked
`a1`, both were sent again, and `a2` got a bundle of its own. It is now held back while `a1` may be pooled.

One case remains, known only from reading. The first validator bundles `a1, a2`. The second lacks that bundle after 400 ms, rejects `a1`
and bundles `a2`. A proposer with both bundles can execute `a2` first. No option was built:

| Option | Drawback |
|---|---|
| Resend only a request's first transaction | A lost request needs two more slots. |
| A request flag that stops a sender at its first rejection | It narrows the window to one block and does not close it. |
| Proposers repack overlapping bundles | A peer could force the repacking, and so the download, of every bundle. |

## Quotas

Fixed rates per address were rejected: an exchange legitimately sends 40,000/s from one address. Each capacity is divided by
dynamic thresholds instead (a key may hold as much as is free), which refuses nobody early and the heaviest first. Only failures,
which pay no fee, have fixed rates. A sender is charged only after its signature is verified, or anyone could lock it out.

The gateway does not check funds. It has no balance trie (gateway-wallet-cost.md), a cached balance can be a block old and so reject
a valid payment, and a validator rejects an unfunded transaction before it verifies the signature.

## Fault run

wallet_faults.json at 600 wallets/s instead of 3,000, with every fault, on a shared 32-core machine at a load of about 50: all 144,480
wallets completed, none failed or retried, p99 14.10 s from Kestrel and 14.05 s from Osprey, maximum 14.79 s.

An earlier run with the faults compressed into 84 s had a maximum of 19.0 s. It paused a third validator while two restarted ones
could not yet vote, so one Osprey block was 5.07 s late.
