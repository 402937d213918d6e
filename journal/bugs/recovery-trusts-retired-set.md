# A recovery trusted the retired set

- **Found by:** an independent tester (a model).
- **How it showed:** `propose recover` right after a set change of the other ledger copied the compromised set.
- **Cause:** That of [set-proposal-restores-removed-key](set-proposal-restores-removed-key.md).
- **Fix:** The same: the proposal takes its height and set from `queryAnnouncedSummary`.
- **Test:** `internal/cli/testdata/set_change.txtar`.
