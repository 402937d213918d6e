# The flow limit check ignored transfers in flight

**Found by.** A model that reviewed the code.

**Symptom.** With a transfer of 60 in flight and an inflow quota of 100, a payer signed one of 39, although both with their fees exceed it.

**Cause.** `markForeseeableDeclines` added up only unsigned entries.

**Fix.** It also counts the listed entries whose status shows that they have not reduced the quota yet.

**Test.** `TestFlowLimitCheckCountsTransfersInFlightOnce`.

**Cost.** One more status query, only if the sum exceeds the quota.
