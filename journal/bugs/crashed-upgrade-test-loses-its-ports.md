# A test of `devnet up` lost its gateway's port to another test

- **Found by:** CI, once, on a busy machine.
- **How it showed:** `TestDevnetUpUpgradesAcrossCrashes` timed out. Its added gateway had logged `address already in use`.
- **Cause:** `devnet up` reserves that gateway's ports only while it runs, and the test kills it. By reading, any other test could then reserve them.
- **Fix:** After each kill, the test moves all addresses into a range that it has reserved itself. Its crash points and assertions are unchanged.
