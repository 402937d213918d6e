# The TypeScript client took one stopped gateway for an overload

**Found by** an independent tester (a model).

**Symptom.** One of three gateways was stopped while a ledger was down for 40 s. After both had recovered, clients refused every call for up to 48 s, and `pay` returned up to 40 s late.

**Cause.** `fetch` cannot tell a missing server from one that sheds connections, so each failed connection is an `OverloadError`. One of those among a query's failures started the backoff of an overload,
which was as long as the whole outage. A wait took the same delay after each attempt at that gateway.

**Fix.** `isLikelyOverload` counts failed connections as an overload only if they outnumber the endpoints that have responded. A query applies it to its failures, and a wait to the latest failure of each endpoint.
A refusal or a timeout counts as before, and as in Go.

**Test.** "one stopped gateway beside two that lag is no overload" in `sdk/typescript/test/backoff.test.ts`.

**Cost.** Where half of the operators shed connections and the others respond, a client retries as in an outage. If most gateways are stopped, it still cannot tell that from an overload.
