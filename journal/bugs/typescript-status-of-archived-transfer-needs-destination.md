# TypeScript's status of an archived transfer failed without the destination

**Found by** an independent tester (a model), in [the fix of an unindexed credit](typescript-misses-credit-without-index.md). No release had it.

**Symptom.** While the destination was down, `getStatus` threw `UnavailableError` for a saved transfer whose block only a mirror had. A wait did not report `saved`.

**Cause.** The lookup asked the destination for the receipt, and a failure of that query discarded the proven inclusion. A failure of the second search of blocks likewise discarded a proven credit.

**Fix.** Both failures leave the proven state. A wait at validators asks for the receipt at each poll until it has one answer, since it would otherwise miss a credit after the outage.

**Test.** `sdk/typescript/test/unindexed-credit.test.ts`. No test fails the second search.

**Cost.** During the outage, a credited transfer that no index has is `saved`, which a later state may always have followed. Silent endpoints delay that answer by their request timeouts.
