# Canceled queries stopped a gateway's relaying

Found by an independent tester (a model).

**Symptom.** After 12 s of canceled `GetRelayMessages` requests, a gateway forwarded no upload for 414 s.

**Cause.** A canceled `WaitN` freed its turn in the fair queue, but returned no tokens if a later reservation existed. Each request added
0.25 s to a debt that all relayers shared.

**Fix.** A request takes one token per turn, and keeps the turn until that token exists, even if it is canceled. The debt is at most two
tokens, and a large request delays others no more than a small one.

**Test.** `TestQueriesOfOneConnectionDoNotDelayAnUpload`.
