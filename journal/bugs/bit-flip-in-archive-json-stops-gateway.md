# One flipped bit in `archive.json` kept a node from starting

**Found by** an independent tester (a model).

**Symptom.** After a flip in the key `format_version` or in its value, every start of a gateway or a validator exited with `format_version is 0, expected 1`.

**Cause.** The manifest had no checksum, so damage could not be told from a later format, which a node must refuse.

**Fix.** The manifest ends with a CRC-32C. A node refuses another version only with a valid checksum, and writes any other unreadable manifest again. Readers of release 0.4.0 ignore the
new member. Accepting only version 0 as damage would have left the flips to 3, 5 and 9.

**Test.** `TestArchiveOpensAfterAnyFlippedBitInItsManifest` flips each bit, with and without the checksum.

**Cost.** About 20 bytes. Every later format has to keep the checksum.
