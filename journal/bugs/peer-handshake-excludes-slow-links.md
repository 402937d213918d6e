# Peers with a round trip of 1 s never connected

**Found by** a model that reviewed the code and logs.

**Symptom.** The handshake of the peer mesh timed out on every attempt.

**Cause.** It takes several round trips, and had 3 s.

**Fix.** It has 6 s. CometBFT still dials with a fixed timeout of 1 s, which bounds the round trip of a consensus connection.

**Test.** `TestHandshakeCompletesWithARoundTripOfOneSecond`.
