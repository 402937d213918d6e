# Eight addresses can make a gateway's link count as congested

**Open. Found by** a reviewer (a model), by reading. A unit test confirms the false signal. It was not shown on real processes.

**Symptom.** Eight addresses delay their own handshakes, and make over three quarters of a gateway's connections. It then spreads all results over up to 12 s, and paces them for 5 more minutes.

**Cause.** The only signal of [congestion](../path-congestion.md) is the round trip of a handshake, which the client controls.

**Tried.** A successor measured the pushes instead, and was reverted because 13 addresses could forge it with a worse effect. A higher count of addresses only raises the price.
The fix is a budget that no client can influence, which belongs to a new design of the overload control.

**Test.** `TestKnownBugEightAddressesForgeCongestion` in `internal/apiserver/admission`.
