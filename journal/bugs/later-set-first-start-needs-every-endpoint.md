# With a later validator set, the first start of an upgraded exchange needs every endpoint

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model). **Open.** The [earlier fix](later-set-upgrade-waits-at-each-start.md) covers only later starts, but removed the known issue and its expected failure.

**Symptom.** A database of 0.2.0, a network file that pins a later validator set, and one of four validators down from the first start on: nothing was paid for 390 s, although
no block was pruned. With the genesis network file the withdrawal was paid.

**Cause.** `readToGapEnd` needs one successful `FindGap` per validator set, and that needs every endpoint.

**Fix.** None was implemented. A header that the file cannot verify proves nothing, not even that its height precedes the pinned set. A search that accepted it with fewer answers
would let one forged header hide the verifiable blocks of a failed archive, which can pay twice. A safe fix needs a proof of the height at which the pinned set took over.

**Test.** `TestKnownBugFirstSearchBeforeALaterSetNeedsEveryEndpoint` is the expected failure. `TestGapBeforeALaterSetIsSearchedOnce` asserts the present wait, which such a fix must change.

**Cost.** Withdrawals wait until the endpoint answers or is removed, or until one start with the genesis network file.
