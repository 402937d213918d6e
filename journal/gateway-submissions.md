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

Release 0.3.0 [deleted these rules](request-order.md#the-rules-are-deleted).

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

## One retry rule

Release 0.2.0 sent a transaction again after each block that lacked it, and probed the validators four times per second to send everything again after
an outage. One rule replaces both: send whatever is pending 2 s before each Osprey slot, and 1 s before each Kestrel slot, to a third validator.

| Option | Result |
|---|---|
| Ask the first validator whether it has restarted, and send only then | Not built. It saves a lookup per transaction, but needs a new field, and believes a validator that drops transactions. |
| Send everything in one burst | Not built. Concurrent requests reorder account sequences, and 12 s at 40,000/s are 96 MB. |
| Eight serial streams, divided by sender, with heavy senders apart | Chosen. After a failure a stream retries with 16 transactions, because each attempt then goes to every validator. |

The price is a third copy of most transactions when nothing fails. Two validators that both drop what they accept are no longer demoted. They
cost no slot now, except for what arrives in the last 2.4 s before one, which by calculation takes up to 16.4 s.

`BenchmarkSubmit` with `-cpu 1` took 9.0 µs per wallet transaction and 7.7 µs in requests of 1,024, on a busy machine. Over half of that is the signature.

## An abuser behind a shared address

Failures were charged to the address, which blocked everyone behind it. An upstream gateway likewise blocked a whole chained gateway. Honest wallets took 19 to 23 s.

| Option | Result |
|---|---|
| Charge only the sender | Not built. The abuser uses new keys, and a forgery has no sender. |
| Verify a sample of each request from a blocked address | Not built. A chained gateway's batch can be mostly the abuser's. |
| Block only requests of over 16 transactions, and forward wallets to an upstream gateway in requests of at most 16 | Chosen. In one run of each case, the slowest of 72 wallets took 13.7 and 14.0 s. |

An abuser's small requests are now bounded only by the limits on requests and connections. An honest exchange that shares an address with an abuser is still delayed.

## Rejected transactions

An accepted transaction that validators later reject was first dropped once its address had many failures, which hit other senders. Keeping
it until its expiry was wrong too. A sequenced one is valid for five days and one fee invalidates thousands, so by calculation 20 addresses could hold the
whole pending capacity. It now stays for at most five minutes, and only while three quarters of that capacity are free.

That still let one client have 260,000 of them sent to a third of the validators before every slot. A round now has at most 1,024 per client.

## Stress cases

Nine loads that had stopped or delayed release 0.2.0 ran once each against 4-core gateways.

| Load | Slowest honest wallet (s) |
|---|---|
| 200,000 idle watches, of which 6,667 were admitted; 60,000 watches of one transfer | 14.05; 14.22 |
| Failing transactions through a chained gateway; forgeries from the wallets' address | 14.09; 13.76 |
| Canceled balance reads; a burst of 50,000 transfers | 13.89; 13.78 |
| Overlapping requests, directly and through gateways | No wallets. Blocks took at most 0.04 s, and no proposal was rejected. |
| One of two listed gateways is down, and no validator is listed | All 12 signed, and none got a result. One operator is no quorum. |
