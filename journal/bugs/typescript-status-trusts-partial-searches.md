# TypeScript `getStatus` gave `unknown` for an executed transaction

**Found by** independent testers (models).

**Symptom.** `getStatus` gave `unknown` for an archived transaction that Go proves and, under faults, just after `acknowledged`.

**Cause.** Any quorum's `unknown` ended the search, whichever heights those endpoints had searched. Validators were not asked either
when too few gateways had answered for a quorum.

**Fix.** An answer counts only if its ranges cover the validity window, or all heights for a bare ID. Otherwise the other gateways
and then the validators are asked. An endpoint below a height that the client has verified fails as lagging.

**Test.** The four "getStatus asks" cases of `archive.test.ts`.

**Cost.** With one gateway operator, or for a bare ID on a pruned network, a lookup of an unknown transaction also asks validators.
