# A validator that resumed after a pause trusted a set that might have retired

**Found by** a developer (a model), by reading. **Fixed if honest peers are reachable. Open during an isolation.**

**Symptom.** After a pause or a partition of over 30 s, leaked keys of a quorum of its old set could make a running validator finalize
a false block, although most of its `peers` reported a higher tip. Only package tests have shown it.

**Cause.** Only a start asked `peers`. In consensus, the answers of the local set overruled them, and votes counted at once.

**Fix.** After 27.5 s without a quorum, received votes wait until more than a third of `peers` report no higher block, or for 4 s. Once
the lease has expired, more than a third of `peers` that are far ahead send the validator to block sync, which confirms each download.

**Cost.** One delay of up to 4 s after such a gap, if too few peers confirm the height. Tip queries run every 100 ms during the gap.

**Why the rest is open.** If only the key holders reach the validator for those 4 s, it sees the same messages as with an honest quorum
that is a third of its `peers` or less ([the argument](sync-quorum-ignores-voting-power.md)). An unbounded wait would stall that ledger.

**Test.** `catchup/vote_gate_test.go` and `TestDelayedVotesDecideNothingOnceTheEngineStops`.
`TestKnownBugIsolatedValidatorAcceptsRetiredKeys` is the expected failure.
