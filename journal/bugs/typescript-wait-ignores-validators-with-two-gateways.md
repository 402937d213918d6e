# A TypeScript wait ignored the validators if two gateways were down

**Found by** an independent tester (a model).

**Symptom.** `submitAndWait` hung while `getStatus` returned `acknowledged`.

**Cause.** The wait moved to validators only if exactly one operator was listed.

**Fix.** It moves after as many unanswered probes as there are operators.

**Test.** "validators also replace two lost operators" in `sdk/typescript/test/lost-gateway.test.ts`.
