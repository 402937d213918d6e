# A wallet's clock that was behind shortened timeouts and prevented failover

**Found by** an independent tester (a model), by reading. Both reproduced in tests.

**Symptom.** While the destination was unreachable, both SDKs signed a timeout that was shorter by the clock's error. With a clock
before the genesis, a Go wait never left a silent endpoint.

**Cause.** The destination's height was estimated from the wallet's clock alone. A wait's deadline was the next slot, and at least slot 1.

**Fix.** The estimate uses the time of the source's tip if that is later. A Go deadline is at most one block interval away, as in TypeScript.

**Tests.** `TestTimeoutInAnOutageIgnoresAClockThatIsBehind`, its counterpart in `outage.test.ts`, and
`TestClockBeforeTheGenesisStillProbes`.

**Cost.** If the source's blocks are dated in the future, a timeout that is signed in such an outage is longer by as much.
