# The flow limit check omits transfers in flight from other files

**Found by** an independent tester (a model).

**Symptom.** With an inflow limit of 1,000 and no relayer, two `payout` files put 1,200 in escrow.

**Cause.** `markForeseeableDeclines` gets only the entries of the current file.

**Fix.** Not finished. A draft that counts the store's other transfers passed its unit test, but was not checked on a pruned network.

**Test.** `test/knownbugs/flow-check-ignores-other-files` is an expected failure.
