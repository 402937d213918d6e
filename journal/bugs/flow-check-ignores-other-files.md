# The flow limit check omits transfers in flight from other files

**Found by** an independent tester (a model).

**Symptom.** With an inflow limit of 1,000 and no relayer, two `payout` files put 1,200 in escrow.

**Cause.** `markForeseeableDeclines` gets only the entries of the current file.

**Fix.** If a denom has a limit, `Pay` scans the store once for transfers without an outcome that it does not list. Unlike an index, a scan also works on existing stores.
An expired or saved transfer with an unknown status does not count, because it would otherwise refuse rows for ever once its block is pruned.
Those that have ended are recorded, so an abandoned file costs its status queries once.

**Test.** `TestFlowLimitCheckCountsTransfersInFlightOnce`.

**Cost.** That scan. Transfers of other stores and senders remain unknown until they are credited.
