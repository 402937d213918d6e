# A wait at validators reports an ordered channel's early refund late

**Found by** an independent tester (a model).

**Symptom.** Without gateways, `submit --wait=final` stayed at `saved` for 94 s after `status` showed `refunded`. The answer was
right when it came.

**Cause.** Until the packet's own timeout, the wait polls only the destination. Only its occasional full query reads the source.

**Fix.** While an ordered transfer awaits its credit, the wait polls the source too. The TypeScript client already did.

**Test.** `TestWaitAtValidatorsSeesAnEarlyOrderedRefund`. In the tester's case, the wait ended within a second of the refund.

**Cost.** A second long poll per ordered transfer, only without gateways.
