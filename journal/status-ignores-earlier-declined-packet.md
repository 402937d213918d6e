# `status` blames relayers for a packet behind a declined one

**Found by** an independent tester (a model). **Open.**

**Symptom.** The destination had declined a version 1 packet of an ordered channel. For the next packet, which can never be credited,
`status` said "waiting for a relayer to deliver it; refundable from osprey height 9223372036854775807". The state, `saved`, was right.

**Cause.** Only the explorer reads the channel's earlier packets into `statusreport.Conditions.Channel`. The command line describes
the packet by itself.

**Fix.** Not tried.

**Test.** `TestKnownBugStatusIgnoresAnEarlierDeclinedPacket`, an expected failure.
