# Followers and waits retry a lost block for ever

**Found by** a review of release 0.4.0 (by a model), by reading. It was then reproduced with one validator that has a retention and `allow_history_loss`.

**Symptom.** `deposits --follow` from height 1 printed nothing for the 25 s of observation. Release 0.3.0 ended with an error.

**Cause.** Since protocol version 4, a client never concludes that a block is gone, and the follower's retry had no output.

**Partly fixed.** The command prints the cause, with the height, so that the user can restore a mirror or pass a later cursor. `internal/cli/testdata/lost_blocks.txtar` is the test.

**Open.** Ending the stream once every listed source has said that it lacks the block was rejected by reasoning. Those are also the answers while nodes restore their history from a mirror that
the client does not list, and a follower promises to wait through that. `ReadDeposits` and `ReadEvents` end with `ErrArchiveUnavailable` for a caller that prefers an error.
`TestKnownBugFollowerWaitsForABlockThatEveryNodeHasDeleted` shows the rest.

**Cost.** None.
