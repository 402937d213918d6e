# After a longer window was set, a refund returned its quota twice

**Found by** an independent tester (a model).

**Symptom.** With `max_outflow` 1,000, transfers of 1,980 left within 100 blocks.

**Cause.** Opposite flow had removed a packet's entry. With the larger bucket, a new packet extended an older entry across that packet's height, so its refund was subtracted from an entry that never held it.

**Fix.** An empty entry replaces the removed ones, and new flow extends that. This changes a rule of protocol version 3.

**Test.** `TestRefundOfAnOffsetPacketReturnsNoQuotaAfterTheWindowGrows`.
