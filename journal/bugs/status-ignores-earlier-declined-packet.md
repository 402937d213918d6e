# `status` blamed relayers for a packet behind a declined one

**Found by** an independent tester (a model).

**Symptom.** The destination had declined a version 1 packet of an ordered channel. For the next packet, which can never be credited,
`status` said "waiting for a relayer to deliver it; refundable from osprey height 9223372036854775807". The state, `saved`, was right.
A Go wait for a declined version 1 packet also watched for its signed timeout, so it noticed the refund only at a periodic query.

**Cause.** Only the explorer read the channel's earlier packets, and it ignored their bounded timeout.

**Fix.** The command line reads the deliveries of the channel's unsettled version 1 batches, with `ListDeclinedPredecessors`. It and the
explorer name the bounded timeout. A wait watches for that height until the destination has passed it.

**Tests.** `TestStatusNamesAnEarlierDeclinedPacket`, `TestWaitNoticesTheBoundedTimeoutOfADeclinedVersion1Transfer`.

**Cost.** `status` of a saved ordered transfer makes one more query, and up to 64 more on a channel of version 1.
Behind a declined packet of version 2 or later, it still names the transfer's own timeout, which is only an upper bound.
