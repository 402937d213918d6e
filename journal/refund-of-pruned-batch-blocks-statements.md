# The refund of a batch that no endpoint has blocks every statement across it

**Found by** a developer (a model), as the remainder of [an earlier fix](one-refund-hides-all-statements.md). **Open.**

**Symptom.** A batch was refunded before a gateway ran, and no upstream had the batch or its saving block. The statement of an
unrelated account across that refund gave `out_of_range` (REST: 410), although every block of the range was indexed.

**Cause.** A settlement names no account, so the gateway cannot tell from its blocks whose balance changed.

**Fix.** Partial: the earlier fix covers batches that a gateway copied before their settlement. For the others, an empty statement
could be false. A fix needs other evidence, such as proofs of the account's balances before and after the refund. That was not tried.

**Test.** `TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements`, an expected failure.
