# `devnet up` hung after `network upgrade`

- **Found by:** an independent tester (a model).
- **How it showed:** On a devnet of release 0.1.0 it activated the new version, but left the relayer's network file without an ID, and waited for ever.
- **Cause:** The clients' `network.toml`, which users may upgrade themselves, stood for the completion of all files.
- **Fix:** `UpgradeFiles` writes an empty marker file last. The relayers' files cannot serve, because a devnet may have none.
- **Test:** `TestNetworkIDInTheClientsFileDoesNotCompleteAnUpgrade`.
- **Cost and limits:** A devnet that 0.2.0 upgraded from 0.1.0 has no marker, so it repeats those steps once: it restarts, and gains a gateway if it has none, unless `--gateways 0` is given.
