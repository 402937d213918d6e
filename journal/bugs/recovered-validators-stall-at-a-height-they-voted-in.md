# Recovered validators stalled at a height in which they had already voted

- **Found by:** an independent tester (a model).
- **How it showed:** Three of four validators lost their blocks and kept their signing states. After the runbook's recovery they finalized one block, and then none.
- **Cause:** The engine repeated the signer's votes, and restored its locked block, only for the height at which it started. The signer refused to sign the
  next height's prevote again, and nobody had the first one. A lock of that later height was not restored either, and a vote of the earlier height could overwrite
  its block.
- **Fix:** The start loads the votes and blocks of every undecided height, and the engine resumes each when it enters it (`consensus/resume.go`).
  CometBFT's call of `GetPubKey` is the hook, since it runs under the state machine's mutex before the height's first message. Restarting the engine at that height
  would also work, but drops every connection.
- **Test:** `TestEarlierVotesCountAtEachHeightAfterTheLossOfTheChain`, for a stop after the prevote and after the precommit. It also fails if CometBFT drops that call.
- **Cost:** One map lookup per height.
