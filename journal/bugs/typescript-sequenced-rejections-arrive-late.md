# TypeScript waits behind a rejected sequence took minutes to end

**Found by** an independent tester (a model). A regression of [the ordered submission](concurrent-sequenced-payments-rejected.md).

**Symptom.** With all gateways down, one of 20 concurrent sequenced payments was underfunded. The higher ones got `wrong_sequence`
after up to 119 s, or expired.

**Cause.** A wait with a predecessor skips its query. Nothing repeated that query when the predecessor was included or rejected,
and the next scheduled one was delayed by the backoff of the outage.

**Fix.** Removing a transaction notifies the waits that lose their predecessor. One that has skipped a query makes it a second
later, unless a watch shows its inclusion first.

**Test.** "waits behind a rejected sequence end without gateways" in `lost-gateway.test.ts`.

**Cost.** One more query for a wait that is included over a second after its predecessor.
