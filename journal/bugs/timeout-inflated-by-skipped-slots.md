# Skipped slots inflated a timeout during an outage

- **Found by:** an independent tester (a model).
- **How it showed:** On a network that started 20 days late, `--timeout 10m` gave 480 hours.
- **Cause:** For an unreachable destination, both SDKs took the slot number for its height.
- **Fix:** They add the slots since the latest known block to its height. That is an unconfirmed tip, or the source's light client. No state has that header's time, so they search the source's summaries for the block that verified it. The light client's height alone would give a timeout that has passed after a relayer outage.
- **Test:** `TestTimeoutOmitsTheSkippedSlotsOfAnUnreachableDestination`, `sdk/typescript/test/outage.test.ts`.
- **Cost and limits:** About 2 log2(n) requests for an outage of n source blocks. With no endpoint of the destination and no quorum of the source, the height cannot be known, and signing a transfer fails as unavailable.
