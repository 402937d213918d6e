# What a single wallet's transaction costs the validators

The runs have 7+7 validators, 12 gateways and 2,700 wallets/s for 36 s, on 12 cores of a machine that seven other jobs shared. Counts are reliable, and times are not.

## Problem

All validators together took 0.8 ms per transfer in `wallets_10k` at half its rate. The profile was flat, but one counter was not: each validator verified 79,000 signatures
for 48,000 transfers. A gateway forwards each wallet's transaction to a second operator, which passed it to its own validator at once, before the first validator's broadcast.
It was then in two bundles, and every validator received, verified and stored it twice.

## Changes

| Step | Signatures per validator | Submission requests | Validators' µs per transfer | Missed slots |
|---|---|---|---|---|
| Before | 79,000 | 31,700 | 636 | 0 |
| A forwarded transaction waits 300 to 450 ms, and copies share a request | 46,000 | 24,500 | 589 | 876 |
| A busy gateway batches for up to 150 ms, until 850 ms before the slot | 46,500 | 18,300 | 499 | 0 |

The last row also has ten minutes of other changes to the wallet path. In the second run the slowest wallet verified its credit 4 s after the block, which points to a busy
machine; the missed slots were not traced, and the third run, which includes that change, had none.

The aim was half, and this is a fifth. What remains at this rate is mostly independent of it: HTTP/2 requests 26%, signatures 20% in small batches, execution 18%, the
scheduler 11% and the mesh 10%, in the second run. A higher rate spreads that, but no run here could confirm it.

The wait costs nothing while the first gateway is honest. If that one drops the transaction after its receipt, the transaction is as late as one submitted 450 ms later.

## Not tried

- No second copy of a forwarded transaction would save a fifth of the requests. A lying gateway and one lying validator together would then cost a slot.
- Sealing bundles less often far from the slot needs a longer wait before each copy, which a stopped validator turns into latency.

## Wallets beside dust

With 800 wallets/s beside one customer's dust, no wallet was retried, and p99 was 14.7 s. The slowest were credited on time and verified 1.7 s later, while the gateway
downloaded and indexed a block of dust. So the loss was not in submission or in the pools. At 1,400 wallets/s on a saturated machine, the previous code collapsed to p99 91 s, with 22,229
wallets retried, while the customer was still served. A gateway now refuses its heaviest bulk submitters after half a second of backlog. That is covered by a unit test only.
