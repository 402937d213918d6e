# A second process on a new exchange database skipped unread blocks

**Found by** an independent tester (a model).

**Symptom.** Two processes started together on one new PostgreSQL database, and found different start heights because an archive was slow for one. 40 of 353 deposits were lost.

**Cause.** A process's first page claimed that no earlier block needed reading, and overwrote the lower cursor that the other had stored during its search.

**Fix.** A first page is stored only in an empty database or at the stored cursor. Otherwise the process continues from that cursor.

**Test.** `TestLaterStartOfASecondProcessSkipsNoBlocks`.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
