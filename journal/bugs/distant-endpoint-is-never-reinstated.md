# A relayer or gateway never reinstated a distant endpoint

- **Found by:** an independent tester (a model), by reading. A unit test confirmed it; it was not run on real processes.
- **How it showed:** After one failure, an endpoint with a round trip above 0.5 s stayed suspended, and was asked only after all others had failed.
- **Cause:** A probe has two requests, and its timeout was the probe interval of 1 s.
- **Fix:** A probe has 10 s. Rounds of probes overlap, so a silent endpoint delays no other.
- **Test:** `TestDistantEndpointIsReinstatedBesideASilentOne`.
- **Cost:** A silent endpoint gets a probe every second instead of every other, with up to ten open at once.
