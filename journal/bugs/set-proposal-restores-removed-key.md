# A proposal restored a key that had just been removed

- **Found by:** an independent tester (a model).
- **How it showed:** A second `propose --remove` within one block interval listed the first removed key again.
- **Cause:** Block h executes a set change, header h+1 announces it, and the new set signs from h+2. `queryGovernanceState` paired the sequence after block h with the set of header h.
- **Fix:** If the tip executed a governance operation, `queryAnnouncedSummary` waits for the next block. No event or state entry proves the new set earlier.
- **Test:** `internal/cli/testdata/set_change.txtar`.
- **Cost and limits:** `governance show` and `propose` take up to one block interval longer after any operation, and exit with code 4 if the ledger stalls at exactly that block.
