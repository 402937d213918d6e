# The metrics port served profiles and traces to anyone

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** The validator guide binds the metrics port to `0.0.0.0` behind NAT.
- **Cause:** `/debug/pprof/` shared the listener of `/metrics` without any check.
- **Fix:** Every role serves those paths only to loopback clients.
- **Test:** `TestProfilesAreServedOnlyToLoopbackClients`.
- **Cost:** A remote profile needs an SSH tunnel.
