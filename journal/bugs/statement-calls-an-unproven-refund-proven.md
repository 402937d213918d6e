# `statement` calls a refund proven that only a quorum confirmed

**Found by** an independent tester (a model).

**Symptom.** It printed "Each row is proven" for the refund of a partly settled batch whose block was pruned.

**Cause.** The copy of such a batch does not match its `packets_root`, so a quorum confirms it. The SDK did not report that.

**Fix.** `Statement.HasUnprovenBatch` reports it, and the command then names what rests on the quorum.

**Test.** `TestStatementReportsARefundThatOnlyAQuorumConfirms` and `TestStatementClaimsNoProofOfAnUnprovenBatch`.
