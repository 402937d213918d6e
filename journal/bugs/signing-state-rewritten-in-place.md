# Each start overwrote both slots of `signing-state`

**Found by** a model that reviewed the code and logs.

**Symptom.** None was observed. A power loss that destroys the sectors being written could have lost both records.

**Cause.** A start writes the slots again, in case an earlier `fsync` failed, and did so in place.

**Fix.** It replaces the file atomically with a synced copy.

**Test.** `TestOpenDoesNotOverwriteTheOnlyCopy`.
