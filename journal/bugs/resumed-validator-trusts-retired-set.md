# A validator that resumed after a pause trusted a set that might have retired

**Found by** a developer (a model), by reading. **Fixed, in two steps.**

**Symptom.** After a pause or a partition of over 30 s, leaked keys of a quorum of its old set could make a running validator finalize
a false block, although most of its `peers` reported a higher tip. Only package tests have shown it.

**Cause.** Only a start asked `peers`. In consensus, the answers of the local set overruled them, and votes counted at once.

**Fix.** After 27.5 s without a quorum, received votes wait until more than a third of `peers` report no higher block, or for 4 s. Once
the lease has expired, more than a third of `peers` that are far ahead send the validator to block sync, which confirms each download.

**Cost.** One delay of up to 4 s after such a gap, if too few peers confirm the height. Tip queries run every 100 ms during the gap.

**Why the rest stayed open at first.** If only the key holders reach the validator for those 4 s, it sees the same messages as with an honest quorum
that is a third of its `peers` or less ([the argument](sync-quorum-ignores-voting-power.md)). An unbounded wait would stall that ledger.

**The bound is deleted.** The 4 s made a timeout stand in for a confirmation. The two cases above cannot be told apart, so one of them must lose, and a stall is
cheaper than a fork. The gate now opens only on the answers of more than a third of `peers`. A heartbeat that finds it closed stops the engine, so no blocked
vote holds a connection, and the validator confirms the tip as after a start.

| Option | Result |
|---|---|
| Keep the bound | Retired keys that arrive first fork the validator. |
| Wait inside the engine without a bound | Not built. Each blocked vote would time out its connection, and each new connection would block another goroutine. |
| Leave consensus | Chosen. A ledger whose running quorum is a third of `peers` or less now stalls after a gap of 27.5 s, as it did after a restart. |

**Suspension.** The lease and the gate already read a clock that counts a suspension, but the answers that renew them aged by Go's monotonic clock, which does not.
An answer from just before a suspension thus renewed both after it. Answers and readiness now use `internal/bootclock`. Only a simulated suspension was tested.

**Test.** `catchup/vote_gate_test.go`, `TestDelayedVotesDecideNothingOnceTheEngineStops`, `TestAnswersFromBeforeASuspensionRenewNothing` and
`TestAnswersExpireWhileTheHostIsSuspended`.
