# One client can delay every wallet's pushes

**Found by** a developer (a model), from a caveat of the manual.

**Symptom.** One address with many delayed handshakes made the path count as congested, which spreads a block's pushes over up to
12 s.

**Cause.** The score counts handshakes, not clients.

**Fix.** The spreading also needs delayed handshakes of 8 clients within 2 s. Whoever has 8 addresses can still cause it.

**Test.** `TestOneClientsDelayedHandshakesAreNotCongestion`.

**Cost.** Pushes to fewer than 8 addresses are not spread, even if their link is congested.
