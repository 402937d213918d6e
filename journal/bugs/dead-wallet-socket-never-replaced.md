# Both SDKs kept a wallet socket whose packets were dropped

**Found by** an independent tester (a model).

**Symptom.** With one gateway listed, a wait stayed at `saved` for over 240 s after its connection had silently stopped carrying
data.

**Cause.** A socket was closed only when its last request was abandoned. A watch runs until its replacement has answered, and the
replacement used the same socket.

**Fix.** The Go SDK closes a socket whose ping has no answer for 10 s, and also pings after an abandoned query. A browser cannot
ping, so the TypeScript client closes one that delivers nothing for 10 s after a query.

**Test.** `TestOnlyAnUnansweredPingClosesTheSocket` in `internal/sdk/transport`, and `sdk/typescript/test/socket.test.ts`.
