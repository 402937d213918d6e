# TypeScript waits for used sequences ended with `wrong_sequence`

**Found by** an independent tester (a model).

**Symptom.** Through gateways, 48 of 100 concurrent waits for used account sequences threw `wrong_sequence` instead of returning
`not_included`. Each also removed the sender's later waits from the ordered resubmission, which exposes valid payments to the same
rejection. A rejection is not final, and a number executes once, so no application that follows the README paid twice.

**Cause.** `getStatus` repeated its query only if its own `checkSequence` had ended the validity window. If a gateway probe of the
same wait came first, it returned the `unknown` of the whole window, and the rejection stood.

**Fix.** `getStatus` repeats its query whenever the window has changed meanwhile. The rejection of a number that is proven to be used
leaves no gap, so the later waits stay in order. All 300 waits of three such runs then gave `not_included`.

**Not done.** Ignoring every rejection of a used sequence. With a network file that lists too little voting power for
attestations, such a wait would never end. So both SDKs still report `wrong_sequence` if attestations are missing, and Go then
also releases the later waits, since it would otherwise end the used ones serially.

**Tests.** "a query is repeated if a concurrent probe finds the sequence used" in `version3.test.ts`, and `wait-sequence.test.ts`.

**Cost.** One more query in that race.
