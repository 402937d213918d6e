# The TypeScript client called a credited transfer saved if no index had the credit

**Found by** a developer (a model), by reading, in [the work on archives](../typescript-history.md).

**Symptom.** `getStatus` gave `saved` for a credited transfer, and a wait until `credited` lasted until the settlement. That needed a transfer that only an archive had, or validators that had pruned the credit's block.

**Cause.** The client looked for a credit only in blocks. Nothing bounds that block's height from below, so the scan of archives left it out.

**Fix.** In those two cases it reads the batch's receipt from the destination's state, which keeps it until the batch is settled, and compares its commitment.
The Go SDK already did that (`TestReceiptProvesACreditWhoseBlockIsPruned`). A gateway that may lack the credit's block answers REST with a retryable error, and not with `saved`.

**Test.** `sdk/typescript/test/unindexed-credit.test.ts`.

**Cost.** One state query to a quorum for each such lookup. At first the lookup [failed with that query](typescript-status-of-archived-transfer-needs-destination.md). A `credited` status from a receipt has no `outcome`.
