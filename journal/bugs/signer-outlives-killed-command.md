# An external signer outlived a killed command

**Found by** an independent tester (a model), in [the customer's test](../customer-independent-test.md).

**Symptom.** A signer that hung and ignored the end of its input kept running after its command got SIGKILL.

**Cause.** Only the caller's timer killed it.

**Fix.** On Linux, the signer has SIGKILL as its parent-death signal. The kernel sends that when the starting *thread* ends, and a Go program ends a thread whenever a goroutine exits while it is locked to one.
So a goroutine keeps that thread locked until the signer has exited.

**Test.** `TestHangingSignerEndsWithKilledCaller` and `TestSignerOutlivesThreadOfItsCaller` in `externalsigner`.

**Cost.** A signer whose caller dies gets no time to exit. Other systems have no such signal, and it does not reach the signer's own children, so there the end of the input remains the only notice.
