# A TypeScript wait never ended if the acknowledgement was pruned

**Found by** a model that read the code.

**Symptom.** With endpoints made to report the acknowledgement's block as pruned, a wait for the final state was still running after 60 s.

**Cause.** Pruning ended a wait only while the query could not prove the inclusion, and the wait cached that proof.

**Fix.** A query without progress ends the wait with `HistoryPrunedError` if every endpoint of the source lacks blocks after the inclusion.

**Test.** `archive.test.ts`.

**Cost.** It also ended the wait for a transfer in flight, [which is fixed](typescript-wait-abandons-pending-transfer.md).
