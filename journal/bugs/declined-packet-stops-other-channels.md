# A declined packet stopped other channels, and kept later receipts

Found by an independent tester (a model). The retained receipts were known from [version-2-streams.md](../version-2-streams.md).

**Symptom.** After a recovery, a transfer on one ordered channel was undeliverable until its timeout, because another channel had a
declined packet. In any stream, a declined packet kept every later receipt for up to 30 days.

**Cause.** A declined packet holds `settled_below`, and pruning followed only that. A new epoch leaves holes in the old ordered
stream, which only a pruning passes.

**Fix** (protocol version 3). The source also proves `received_below`, which passes the batches whose receipts it has, in the unused
first field of a shared stream's send state. `pruned_below` follows that. The destination marks a receipt with a declined packet when
it writes it, and keeps it until `settled_below` passes it. The upgrade marks all existing receipts.

| Rejected | Reason |
|---|---|
| Let `settled_below` pass the declined batch, and prune its receipt too | Clients take a commitment without a receipt to mean "not credited". That would be wrong for the batch's other packets. |
| Keep an old epoch's settled batches until they are the oldest | It closes the holes, but prunes no receipt. |

**Cost.** One more tree entry per receipt with a declined packet. Such a receipt stays until all earlier batches are settled too.

**Tests.** `TestDeclinedPacketStopsNoOtherChannelOfAnEarlierEpoch`, `TestDeclinedPacketKeepsOnlyItsOwnReceipt` and
`TestPruningPastADeclinedPacketAllowsNoSecondOutcome`.
