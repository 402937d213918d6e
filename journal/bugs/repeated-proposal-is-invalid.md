# A restarted proposer rejected its own proposal

**Found by** a model that reviewed the code and logs.

**Symptom.** It logged `invalid proposal signature`, and lost the round.

**Cause.** The signer repeats a proposal with its original timestamp, but CometBFT takes only the signature. That matters if the log lacks the original.

**Fix.** The engine queues the original ahead of the invalid copy, which is then ignored. Nothing new is signed.

**Test.** `TestProposalThatIsSignedAgainIsValid`.
