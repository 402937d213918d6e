# Concurrent TypeScript waits for used account sequences ended one per second

**Found by** an independent tester (a model).

**Symptom.** While all gateways were down, only 34 of 100 concurrent waits for payments with used account sequences gave
`not_included` within 40 s.

**Cause.** A wait skips its query while another one submits the previous sequence. The end of that one resumed only its
successor, whose query starts a second later.

**Fix.** A wait that has proven the account's next sequence resumes, when it ends, every wait up to that number. Higher numbers
are still submitted in order.

**Test.** `wait-sequence.test.ts`.

**Cost.** The resumed waits query concurrently.
