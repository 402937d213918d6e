# Damage to `peer-signing-states` went unnoticed

**Found by** a model that reviewed the code and logs.

**Symptom.** A file with a changed digit, a lost end or no contents opened, with wrong or missing records.

**Cause.** The file was plain TOML.

**Fix.** Version 2 has a checksum, and a mismatch names the repair. Version 1 still opens, and is converted with the next new record.

**Test.** `TestPeerStateRegistryOpensVersion1AndDetectsLaterDamage`.
