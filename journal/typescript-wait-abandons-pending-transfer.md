# A TypeScript wait reports pruning for a transfer in flight

**Found by** an independent tester (a model).

**Symptom.** During a relayer outage longer than every endpoint's retention, a wait throws `HistoryPrunedError`. A Go wait
reaches `acknowledged`, as does the TypeScript client of 0.2.0.

**Cause.** [The check for a pruned acknowledgement](typescript-wait-on-pruned-acknowledgement.md) compares earliest heights with
the inclusion height, without evidence that a settlement exists. By reading, `queryStatus` also throws when the inclusion is
pruned, although the wait has already proven it.

**Fix.** None yet. An attempt required a proof that the source has deleted the batch's commitment. It left the check in
`queryStatus` unchanged, and the script still failed.

**Test.** The expected failure `typescript-wait-abandons-pending-transfer`.
