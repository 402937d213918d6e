# Deleting `consensus/blocks` on the only validators at the newest height stalled the ledger for good

- **Found by:** an independent tester (a model) by reading, and then by the simulation in 2 of 11 seeds of that repair.
- **How it showed:** All validators crashed when two had finalized height 60 and two had not. The first two took the runbook's step, and no block followed.
- **Cause:** The repair fetched the ledger's latest block from a peer, and no peer had finalized it. The peers needed the repaired validators to do so.
- **Fix:** The repair then starts from the parent block, and takes the latest one from `locked-blocks`, with the commit of its own signed header. If the
  repaired validators can block the ledger, one of them has precommitted that block, and so has it there.
- **Test:** `TestRunbookRepairsWorkFromEveryConsensusStep`, whose seed 36 failed before. It crashes a ledger in nine phases of a height for each repair of the runbook.
- **Cost:** None.
