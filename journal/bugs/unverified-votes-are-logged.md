# Unverified votes reached the consensus log

**Found by.** A model that reviewed the code and the journal.

**Symptom.** Of 100 votes with an invalid signature from a peer, the log had all. A peer may send 500 a second.

**Cause.** CometBFT logs a vote before it verifies it, and [the filter](../byzantine-proposers.md#unverified-input) limits only size and rate.

**Fix.** The filter drops a vote that is forged, that the state machine already has, or whose height it would ignore. A member can still sign
any number of conflicting votes, or votes of distant rounds. Those wait for a quota of 5 a second per peer, after a burst of 200. They are not
dropped, because CometBFT sends each vote once and may need such a one.

**Cost.** A second signature check per new vote, on the sender's connection.

**Test.** `TestForgedAndRepeatedVotesAreNotLogged` and `TestValidVotesOfDistantRoundsAreRateLimited`.
