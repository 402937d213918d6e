# A damaged manifest in consensus/blocks caused a restart loop with no step

- **Found by** an independent tester (a model). Without the manifest's marker or its last 5 bytes, every start ended with `could not find validator set`.
- **Cause, fix and tests.** As [for the gateway](gateway-damaged-manifest-omits-blocks.md): the database opened without its older keys. The open now fails, and says to delete `consensus/blocks`.
