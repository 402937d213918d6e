# One peer's full backlog stopped all bundle fetches

**Found by.** A model that reviewed the code and the journal.

**Symptom.** While one peer kept its verification backlog full, a validator fetched no missing bundle from anyone.

**Cause.** Any full backlog counted as an [overload of the verifier](../bundle-exchange.md).

**Fix.** That now takes more than a third of the peers. Fewer delay fetches by 500 ms, and are not asked themselves. The effect on throughput in an overload was not measured.

**Test.** `TestFullBacklogOfOnePeerDoesNotStopFetchesFromOthers`.
