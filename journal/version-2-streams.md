# Shared streams, epochs and the migration

## Problem

Version 1 cut batches per channel, so 20,000 channels with one transfer each made 20,000 batches. Receipts named no
commitment, and nothing named the network. The fix had to reach running networks with their packets in flight.

## One set of packet rules

A batch is a list of *runs*: adjacent packets with consecutive sequences of one channel. A version 1 batch is one run, so
delivery and settlement are written once. What differs is in the two `version1.go` files.

The state migrates at the **end of the last version 1 block**. Migrating at the start of the first version 2 block would
make admission check version 2 transactions against a version 1 state. Channels migrate all at once. A lazy migration would
leave a channel's key absent, which a client could not tell from a deleted channel.

## Checking version 1

The code of 0.1.0 recorded random histories with its decision, trailer and snapshot hash for each block. One of 90 blocks is
test data. Five more of 2,000 blocks each replayed identically, and then upgraded and settled everything.

The first implementation had two bugs that its first tests found:

- Version 1 took the channel deposit.
- A version 1 channel record kept the unused deposit denom in memory but not in a snapshot. The migration then hashed it, so a
  validator that had restarted would have diverged. The tests now execute blocks on restored states across the upgrade.

## Version 1 headers after the upgrade

The first design allowed them below the activation height. But a test network with the same keys signs valid version 1 headers for
those heights. One could mint until the height left the retained 256, and two could freeze the client at any later time. The
client now takes none once it has a version 2 header. The cost is that a real version 1 fork found afterwards needs `FreezeClient`.

## Epochs

| Question | Rejected | Chosen |
|---|---|---|
| Where does the marker of a channel closed by a recovery go? | The old stream, which may be undeliverable. The new stream at once, where it overtakes the channel's packets (now a mutation test). | The new stream, when the channel is deleted. |
| A fork's losing side left a channel end, and the ID is reused | Keying ends by stream: the marker in the new stream could not delete the old end. | The end's value names its stream. |
| A settled ordered batch of the old epoch waits for a receipt | A timeout message that deletes it: relayers would need one more case. | The change of epoch deletes it. |

## Declined packets

A packet that the destination declines is refunded at its timeout, up to 30 days away. It first held its whole batch in the
source's state: by calculation, one dust transfer per batch would hold about 19 GB a day at 3,000/s.

- **Refund on the proven clear bit.** Safe, because a receipt is written once. It would free everything within seconds. It was
  not taken because P2 promises a refund only after a proven timeout.
- **Compact the batch** (chosen). Once the receipt is proven, the source keeps only the unsettled packets. A state with a full
  batch shrinks from over 60 kB to under 3 kB.

What remains: the packet holds `settled_below`, so the destination keeps the stream's later receipts (up to 160 bytes plus a
tree entry each) until it expires.

## Flow limits and fees

Net inflow is credited minus *acknowledged*, not minus sent. With "sent", a hostile quorum could send its own funds out, bring in
that much more, and then refund them to itself, doubling its take in each cycle. Windows are fixed, so twice the limit can pass
around a boundary.

Each validator carries its own fraction of a fee. With one pooled remainder and small totals, a validator of low power rounds to
zero in every block.

## Property test

Six scenarios ran 1,000 histories each without a failure, before compaction was added; the default is 30. Eleven mutations each fail it.
