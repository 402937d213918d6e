# One client's abandoned requests behind nginx refused everybody's

**Found by** an independent tester (a model), against the [first fix for proxies](proxied-socket-flood-stops-gateway.md).

**Symptom.** One address sent 6,000 concurrent requests with a timeout of 1 s through the supplied nginx. Only 13 of 30 balance reads of another address succeeded.

**Cause.** nginx opens a connection for each abandoned request. The gateway sheds connections before it has read whose they are, so it shed all clients alike.

**Fix.** Only the proxy knows the client at that point. The supplied configuration now paces each client to 2,000 requests a second, and answers 429 with `Retry-After` above a burst.
A request that is abandoned while it waits never reaches the gateway. All 30 reads then succeeded. The manual requires such a limit of any other proxy.

**Test.** `TestNginxLimitsTheRequestsThatOneClientAbandons` in `internal/gateway`.

**Cost.** The rate does not grow with the gateway's cores unless the operator raises it, and an installed `nginx.conf` must be replaced.
A flood from many addresses can still overflow the 128 connections that wait for a 429, which nginx then reports as 502.
