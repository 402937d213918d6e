# Without a gateway, a TypeScript wait until `saved` needed the destination

**Found by** an independent tester (a model).

**Symptom.** While the only gateway and the destination's validators were down, a wait until `saved` did not return, although the
source had included the transfer. A Go wait returned `saved`.

**Cause.** `queryValidators` had proven the inclusion, but then failed with the destination's `UnavailableError`.

**Fix.** A wait until `saved` does not query the destination's validators.

**Test.** "a wait until saved needs no endpoint of the destination" in `lost-gateway.test.ts`.

**Cost.** At validators, such a wait returns `saved` for a transfer that is credited but not yet settled.
