# TypeScript's `followDeposits` never passed busy blocks on a slow link

**Found by** an independent tester (a model).

**Symptom.** At 8 Mbit/s, every request for a page of 60,000 payments timed out.

**Cause.** A whole response had 5 s, whatever its size.

**Fix.** Each received byte extends the timeout at 512 kbit/s. Hedging still passes an endpoint that is slow on purpose.

**Test.** `sdk/typescript/test/transport.test.ts`.
