# A higher fee goes first, and a replacement overtakes

All runs are single and scaled down, on 12 cores of a machine that seven other jobs shared.

## Problem

At twice the ledger's limit, 39% of the transfers at the minimum fee were saved within a minute, and 43% at 10,000 times that. A cancel or a speed-up lost to its
pooled payment 6 times of 6.

The order of a block was not the main cause of the first. The rate limit keeps a pool at about one block, so the excess never reaches a proposer: it is refused at admission,
without a look at the fee. The second had two causes. Bundles were proposed in order of arrival, and the proposer executes its draft during the slot, so even a reordered pool
would have come too late for a payment that was a second old.

## Admission

| Option | Result |
|---|---|
| One bucket per fee class and sender level, in lexicographic order | Rejected on paper. A flood at twice the minimum starves the minimum fee. A guaranteed quarter for each lower class adds up to more than the rate. |
| Charge a class's bucket only for what that bucket admitted | Rejected on paper. A peer's bundle arrives while the local bucket is in debt, so each validator would admit the whole share by itself. |
| Count every higher fee as the lightest sender | Rejected on paper. A heavy sender at twice the minimum then competes as an equal for the fair quarter too. |
| A bucket per class with three quarters of the rate, always charged, and one bucket that bounds what counts as lightest | Chosen. `TestHigherFeeIsAdmittedFirstAndLeavesAQuarterOfTheRate` has the steady rates of seven mixes. |

The check that refused a whole request before parsing it is gone, because it cannot know a fee. It saved little: it decoded every transaction to look for governance, and it
never applied to a heavy sender. It also refused resubmissions of pooled transactions.

## Bundles and the order

Classes double, so that an origin has at most ten open bundles, and the tenth costs 512 fees. A peer's bundle has the lowest class in it. That needs no new message, so release 0.3.0 runs beside it.
Sorting a sequenced transaction by its own fee was wrong in the first sketch: its bundle must follow the predecessor's, so one cheap transaction would have lowered a whole bundle of
other senders. It joins the predecessor's class instead.

For a replacement, removing the payment from its bundle would make a body that no voter has. The replacement's bundle moves in front instead, and the payment is skipped.
That gives a new attack: pay 512 fees, displace others at admission, then cancel for two. A cheaper cancel therefore overtakes only while nothing is refused.

## The draft

| Option | Cost |
|---|---|
| Keep payments with IDs out of the draft | Every block executes them after the slot, although almost none is cancelled. |
| Start the draft again when it is overtaken | Chosen. Only a block with a replacement pays, and off the critical path unless it arrives in the last half second. |

Any customer can force a restart in every block, so it is limited to 131,072 drafted transactions. The 0.15 s for those is extrapolated from the execution stage of a dust run, not measured.
The same restart lets late high fees displace a drafted backlog. On a devnet with 4 validators, three cancels and three speed-ups that arrived about 3, 9 and 11.4 s into
Osprey's interval all won.

## The estimate

It is a class in each tip, which costs no byte while it is 0, and two per tip otherwise. No header says how full its block was, so nothing proves it. With only a cap, one lying gateway
that also relays would cost every one of its wallets three extra fees on an idle ledger. Operators already sign their tips, so they sign the estimate too, and the wallet takes the
lowest. The default cap of 4 outbids a flood at the minimum or at twice that. A higher cap would only raise what everybody pays when all wallets follow the estimate.

## Results

`congestion` with 4+4 validators, demand at twice the limit, and a twentieth more at ten times the fee:

| Step | Limit | Urgent p99 | Urgent transfers that missed a slot, or were refused |
|---|---|---|---|
| Classes in admission, bundles and order | 300/s | 92 s | 336 and 24 of 1,428 |
| Refused wallets also close their connections and back off | 300/s | 125 s | 291 and 29 of 1,457 |
| A sender's fee classes are decided separately | 300/s | 14.02 s | none of 1,082 |
| The same | 150/s, on 4 cores | 14.09 s | none of 546 |

My guess after the first run was wrong. Refused wallets made 42 requests on 12 connections each, so I blamed saturated gateways. The backoff cut that to 11 on 7, and changed nothing for the urgent ones.
Their cause was that the pool decided once per sender and request, at the sender's lowest class. Senders follow a Zipf law, so a gateway's batch nearly always had a cheap
transaction of a popular sender beside its urgent one. Only account sequences need one decision. The same change ordered the dominant senders' quarter by class, and gave
a heavy sender's higher fee the capacity of a light one, so the three are not measured separately. The last two runs had 48 s of load instead of 72, and credited every ordinary transfer, at p99 102 and 100 s.

`BenchmarkSubmit` and `BenchmarkReceive` of the pool, alternating three times with the previous code, took 7.7 to 8.5 against 8.2 to 8.8 µs, and 6.5 to 8.3 against 7.0 to 8.1 µs.
