# Offers starved an honest relayer

Found by an independent tester (a model).

**Symptom.** A client only offered keys: 33,320 that do not exist, then the next deliveries. The honest relayer got `RETRY_AFTER` for as
long as that lasted, at gateways and at validators.

**Cause.** The offer windows were an LRU of 32,768 unverified keys. An evicted key started a new window, as did the admission of any
message of that key.

**Fix.** Only time ends a window. A full schedule records no new one, and asks everybody for such a key. A window belongs to a key and
the claimed progress, so the next pruning or settlement of a key needs no restart. Gossip uses the same schedule.

A deadline per connection was rejected, because the connections are an LRU too. Uploading unasked after 300 ms was rejected, because such
uploads are throttled, and it would not help other relayer programs.

**Cost.** Relayers upload duplicates for up to 10 s after a flood. Offering a predictable key 300 ms early already had that effect.

**Tests.** `TestOffersOfOtherKeysDoNotRestartAWindow` and `TestPartialSettlementDoesNotRestartTheWindowOfAFullOne`.
