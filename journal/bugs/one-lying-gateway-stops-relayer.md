# One lying gateway of two stopped a relayer

Found by an independent tester (a model).

**Symptom.** One gateway listed no batch and answered `KNOWN` to every offer. After about half of its starts, the relayer delivered nothing.

**Cause.** Listings and offers each rotate through the endpoints in a fixed order, once per round. In one phase, every honest listing
was offered to the liar.

**Fix.** A rotation of n endpoints skips one after a random n to 2n selections, so no phase lasts. That also covers the host's listings,
the fork search and a gateway's upstreams. Shuffling after each cycle was rejected, because two faulty validators of seven could then
take four turns in a row.

**Cost.** Of two endpoints, the liar sometimes has two turns in a row.

**Test.** `TestOneLyingEndpointOfTwoOnlyDelaysTransfers`. The phase is random: without the fix, it failed in two of three runs.
