# An archive that answered after 3.5 s never yielded a transaction's status

**Found by** an independent tester (a model).

**Symptom.** Validators had pruned a payment, and the only gateway was slow. `status` called it failed. `payout` and the example exchange, each
with a lost store, did not finish.

**Cause.** `collectQuorum` cancels the other requests 3 s after a quorum of pruned validators has answered, and each retry did the same.

**Fix.** Before a search reports an unavailable archive, it asks every endpoint whose request it had canceled again, all at once and with the whole request timeout.
That extends [the retry of unfinished verifications](silent-retired-hosts-hide-archived-transfer.md).

**Test.** `TestSlowArchiveIsAwaitedAfterTheGracePeriod` in `client`.

**Cost.** If a quorum has pruned the first block of a transaction's validity, and no answer has a proof, a silent endpoint delays the lookup by 10 s more.
With one paused validator on a pruned network, `status` of an Osprey ID took 13 s instead of 3 s, and of an unknown ID 27 s instead of 7 s.
