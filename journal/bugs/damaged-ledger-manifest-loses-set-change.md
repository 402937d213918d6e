# A damaged manifest deleted a validator's blocks and set changes

- **Found by** an independent tester (a model). After one flipped bit in `ledger/database/MANIFEST-*`, a ready validator listed no set change, and called retained heights pruned.
- **Cause, fix and tests.** As [for the gateway](gateway-damaged-manifest-omits-blocks.md). The validator now exits with its tables intact, and says to move `ledger` aside.
