# `MeasureBacklog` ignores the bounded timeout of declined version 1 packets: no bug

**Found by** an independent tester (a model), as a lead.

The concern was that such a packet stays in `DeclinedCount`, outside the backlog, after it has become refundable.

A test declined one of two version 1 packets without a timeout, and relayed the receipt. The packet was in `PacketCount`, with its age since its block.
Only a receipt of a shared stream compacts a batch, and the bound applies only to the other streams, so no packet has both. Nothing was changed.
