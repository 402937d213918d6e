# Unverified votes reach the consensus log

**Found by.** A model that reviewed the code and the journal.

**Symptom.** Of 100 votes with an invalid signature from a peer, the log had all. A peer may send 500 a second.

**Cause.** CometBFT logs a vote before it verifies it, and [the filter](byzantine-proposers.md#unverified-input) limits only size and rate.

**Open.** No fix was built. A signature check in the filter would not lower the bound, since a peer can repeat valid votes or sign its own for any round.
A lower quota risks liveness, because CometBFT sends each vote once. Readers of the log verify each vote, so the cost is disk writes.

**Test.** `TestKnownBugUnverifiedVotesAreLogged`.
