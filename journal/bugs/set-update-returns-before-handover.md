# A set change returned while the retired validators were still needed

- **Found by:** an independent tester (a model).
- **How it showed:** With a frozen light client, the command exited just after the execution. Stopping the retired validators then halted the ledger for good.
- **Cause:** Block h executes a set change, header h+1 announces it, and the new set signs from h+2. Only the wait for the light client covered those blocks, and a freeze ends it at once.
- **Fix:** `waitForSetChange` first waits for block h+2. Block h+1 would not do, because only retired validators may have it yet.
- **Test:** `internal/cli/testdata/set_change.txtar`.
- **Cost and limits:** Up to one more block interval.
