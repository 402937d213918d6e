# `audit` passed an excess of vouchers just after its start

**Found by** a model that compared the documents with those of release 0.2.0, which promised a comparison at every concurrent height.

**Symptom.** On a network with a recovery or version 1 before the start, an excess that ended within one header relay gave exit code 0.

**Cause.** ece6a4c skipped the pairs of blocks that [may not be concurrent](audit-from-after-lowered-recovery.md).

**Fix.** Those pairs are compared too. Only if one shows an excess, the audit reads backwards from its start. A credit or settlement with a later proof
height clears the pair, and otherwise it is a violation. If those blocks are pruned, the answer cannot be known: the exit code is 8, with the evidence.

**Test.** `TestExcessThatEndsBeforeTheFirstHeaderAfterARecoveryIsNeverPassed` in `internal/audit`.

**Cost.** Confirming such a violation reads that ledger's whole history. An honest network can get exit code 8 while its oldest retained block directly follows a lowering recovery.
