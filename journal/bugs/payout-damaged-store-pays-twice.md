# One changed bit in the store paid a row twice

**Found by.** An independent tester (a model).

**Symptom.** After a bit changed in the key of a paid ID, the row was paid again with no error.

**Cause.** bbolt checksums only its meta pages.

**Fix.** Each commit stores a sum of the hashes of all records. `OpenFile` recomputes it, looks up every key, and refuses a damaged file.
A checksum per record would miss this case, because a record with a damaged key is never read. A file that 0.2.0 wrote last gets its checksum at the next commit.

**Test.** `TestChangedBitIsRefusedOrHarmless`, `TestWriteOfAnEarlierReleaseIsNoDamage`.

**Cost.** An open reads the whole file. Damage that arises while the file is open is detected only at the next open.
