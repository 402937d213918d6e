# A TypeScript wait took a failed verification for pruning

**Found by** a developer (a model), while reading the code behind [another bug](later-set-waits-never-end.md). It was reproduced with a mocked failure only.

**Symptom.** The validators had pruned a transaction's block, and the gateway sent its proof. If no quorum confirmed that proof's header at that moment,
the wait threw `HistoryPrunedError`, although a retry would have proven the outcome.

**Cause.** `Lookup` recorded the gateway's answer before it verified it, so `isHistoryPruned` counted every endpoint as having answered.

**Fix.** An endpoint counts as failed if the verification of its answer fails for another reason than an invalid proof.

**Test.** "a wait outlasts a failure to confirm the only archive's proof" in `archive.test.ts`.

**Cost.** Such a wait lasts as long as the failure, as it does while that endpoint is down.
