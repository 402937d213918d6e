# One stopped validator failed a statement of retained heights

**Found by** an independent tester (a model).

**Symptom.** With one of four validators down, a statement across a refund whose saving block was pruned exited with code 4,
although the gateways had copied the batch. No release had this bug.

**Cause.** The SDK fell back to `GetSentBatch` only after `ErrHistoryPruned`, which had come to need every endpoint's answer.

**Fix.** It also falls back after `ErrArchiveUnavailable`. The batch is verified as before.

**Test.** `TestRefundOfAPrunedBlockIsListedWhileAValidatorIsDown`.
