# A rerun of an executed proposal was rejected

- **Found by:** an independent tester (a model).
- **How it showed:** A rerun within two block intervals exited with code 3, and did not wait for the light client.
- **Cause:** The check for an executed change read the stale set, and ran only before the submission. Other actions had no such check.
- **Fix:** `submitProposal` checks before the submission and after a rejection whether the sequence is used and the ledger has the proposed state, for every action.
- **Test:** `internal/cli/testdata/set_change.txtar`. `operators.txtar` repeats a recovery.
- **Cost and limits:** No state shows who received a listed supply, so `hasListedSupply` bisects the history for the listing's event (`governance.txtar`). If that block is pruned, the rerun is rejected, and the message says that the sequence is used.
