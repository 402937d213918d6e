# Confirmations expire during a suspension

**Problem.** A quorum's claim about the current validator set counts for 30 s. Its age was measured with Go's monotonic
clock, which stops while a Linux or macOS host is suspended. An independent tester (a model) showed that a claim with a
wall clock age of 72 hours still counted. A resumed gateway also called its old tip current, for the same reason.

| Option | Result |
|---|---|
| The wall clock | It can be set back, which would extend a claim. |
| The greater progress of the wall clock and the monotonic clock | It is portable, but every step forward expires all evidence. It is the fallback on other systems than Linux and macOS. |
| A `time.Time` shifted by the suspended time | Nothing stops a caller from comparing it with `time.Now`. |
| A separate type that reads `CLOCK_BOOTTIME` (chosen) | The compiler finds every comparison with the wrong clock. |

The options were compared by reasoning, not by measurement. The tests advance the clock with `SimulateSuspension`; no host
was really suspended. The TypeScript client already used `Date.now`, and only gained a test.

Timers still stop during a suspension. So the client also raises a cutoff that was chosen before one, and the gateway
discards an answer that arrives later than its request's timeout. A hypervisor that pauses a guest and hides the pause
from its clocks is not detected.
