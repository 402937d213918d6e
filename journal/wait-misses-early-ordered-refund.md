# A wait at validators reports an ordered channel's early refund late

**Found by** an independent tester (a model).

**Symptom.** Without gateways, `submit --wait=final` stayed at `saved` for 94 s after `status` showed `refunded`. The answer was
right when it came.

**Cause.** Until the packet's own timeout, the wait polls only the destination. Only its occasional full query reads the source.

**Fix.** Not tried yet.

**Test.** `test/knownbugs/wait-misses-early-ordered-refund/run.sh` is an expected failure.
