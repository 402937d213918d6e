# `multisig build` accepted a denom that the destination had not listed

- **Found by:** an independent tester (a model).
- **How it showed:** The funds stayed in escrow for two days.
- **Cause:** It built the operation itself, and so skipped the SDK's check.
- **Fix:** Already made with that for paused denoms: `buildMultisigPayment` calls `CheckTransfer`, and TypeScript's `signTransfer` calls `checkInbound`. An offline build cannot know.
- **Test:** `internal/cli/testdata/governance.txtar` shows that call with an inflow limit.
