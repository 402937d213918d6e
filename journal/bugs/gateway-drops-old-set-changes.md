# A gateway drops set changes from before its network file

**Found by** an independent tester (a model), by reading.

**Symptom.** If the light client had not seen a change that preceded the set in a gateway's `network.toml`, relayers behind it
delivered nothing.

**Cause.** The gateway forwards only headers that it can verify, and does not know the older sets.

**Fix.** For such a header it forwards its own copy, if a quorum has listed that block as a set change. No message is verified
against it.

**Test.** `TestSetChangesFromBeforeTheNetworkFileReachTheLightClient`.
