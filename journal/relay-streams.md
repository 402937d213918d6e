# Relaying shared streams, and relaying through gateways

Scenario figures are single, shortened runs on 7+7 validators. The 32 cores were shared with other work.

## Channels stay out of listings

A packet of an ordered channel is refundable early once its channel has closed. Listing `closed_at` per
channel, and the channel of each packet, would grow with the 100,000 channels that shared batches were built
for. The validator folds both into one refund height per packet instead, which the existing run-length
encoding carries. The relayer knows nothing about channels. In 36 s of `ordered_customers`, at a load average of
56, relaying took 60 bytes per transfer, and p99 was 14.67 s from Kestrel and 14.61 s from Osprey. That misses 14.5 s.

A declined packet can keep its batch, and so every later receipt of its stream, for 30 days. After its first
page of receipts, a relayer skips those of deleted batches. That first page is still read in every round.

## A fork that nobody watched

The light client keeps roots, but evidence needs the forged header, which only some block has. Reading the
history at every start would cost 300,000 requests for a week of Kestrel. The relayer compares the 256 retained
roots and the live receipts, and searches only after more than a third of the endpoints confirm a conflict.
Without that confirmation, one lying validator could make every relayer read the history.

A forged header whose root was displaced, and that left no receipt, needs [a paced scan](bugs/displaced-forged-header-is-not-found.md).

## The gateway's RelayService

| Option | Result |
|---|---|
| Reverse proxy | Validators' cost still grows with the relayers, and all of them share one connection's penalties. |
| Merge equal offers and forward them | Not built. Relayers that offer and withhold would make the gateway's connection unresponsive. |
| Cache each listing for its height | Not built. One lying Osprey validator would hide a block's batches for 12 s. |
| Answer offers locally, forward only verified messages, and believe unproven answers for 500 ms | Chosen. |

In 96 simulated seconds, 5 relayers caused 579 to 594 RelayService requests to validators, and 50 caused 605
to 611. One honest and 12 misbehaving relayers caused 958 to 976. Refreshing the list of roots every 500 ms
was a wrong guess: relayers ask for it at random times, so 50 caused 770 requests.

Through 4 gateways, with 3,000/s for 24 s:

| Relayers (misbehaving) | CPU s per Kestrel / Osprey validator | CPU s per gateway | p99 (s) |
|---|---|---|---|
| 40 (12) | 4.3 / 2.0 | 7.3 | 13.97 |
| 500 (165) | 4.5 / 2.1 | 25.8 | 14.02 |

A gateway forwards the first valid upload, so unlike a validator it lets an unrequested one keep the fee. Among
40 relayers, a `duplicate` relayer earned 2.7 times as much as an honest one.

## Sending bodies ahead of their proofs

Not built, and not measured by itself. In the runs above and at 40,000/s, no header was more than one block
late. Higher rates and slow
links may differ.
