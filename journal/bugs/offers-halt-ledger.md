# Offers halted a ledger

Found by an independent tester (a model).

**Symptom.** Kestrel held a batch of 1,023 declined packets. A client sent each validator 250 requests that each offered its
acknowledgement 2,048 times, and disconnected. Kestrel finalized no block in the next 30 s.

**Cause.** `CheckRelayKey` needs only the settled bitmap, but `GetBatch` parses every packet of a compacted batch. The relay pool did
that for a whole request under its mutex, and consensus queued behind all requests for that mutex. Unverified uploads evaluated the
settlement rule under it too.

**Fix.** Callers that read no packet use `GetStoredBatch`, and a listing filters before it parses.
An upload's progress is computed from the immutable state before the lock
is taken. A request holds the lock for 64 offers, or one verified message. Requests queue at a second mutex that consensus bypasses.

**Tests.** `TestOfferParsesNoPacket`, `TestListingParsesNoBatchBelowMinSourceHeight` and `TestSettlementWithoutEffectIsRefusedWithoutThePoolLock`.
