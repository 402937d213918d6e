# A gateway that slowed down removed transaction IDs

**Found by.** An independent tester (a model).

**Symptom.** Its delay grew from 0.7 s to 6 s, and only 7 of 16 deposits had an ID.

**Cause.** The hedge delay follows an average latency that the one endpoint in use controls. It grew past the lookup's timeout of 5 s.

**Fix.** `Timing.MaxHedgeDelay` limits it to 1 s for that lookup, and to 4 s for other pages of blocks.

**Test.** `TestEndpointThatSlowsDownGraduallyCannotRemoveTransactionIDs`.

**Cost.** On a link where a page takes longer than that, it is also requested from a second endpoint.
