# Without its gateway, TypeScript's `submitAndWait` submitted only once

**Found by** an independent tester (a model).

**Symptom.** After a 3 s outage of the validators, a valid payment ended as `not_included`.

**Cause.** A wait at validators relied on its query to submit, and that submitted only after a gateway's unproven claim.

**Fix.** It also submits once the wait has moved to validators.

**Test.** "a lost submission is repeated" in `sdk/typescript/test/lost-gateway.test.ts`.
