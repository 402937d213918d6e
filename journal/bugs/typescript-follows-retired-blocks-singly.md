# The TypeScript follower confirmed each block of a retired set separately

**Found by** an independent tester (a model).

**Symptom.** Replaced validators had signed blocks that only the gateway retained, and one listed validator was silent. `followDeposits` read 32 blocks in 40 s.

**Cause.** For each block, `confirmHash` asked every endpoint, waited 1 s for the silent one, and downloaded up to 256 headers from the nearest link again.

**Fix.** `BlockHashes` keeps the hashes of the last page whose parent hashes it has verified, and answers from those first.

**Test.** "the follower confirms a page of a retired set's blocks with one link" in `archive.test.ts`.

**Cost.** At most 256 hashes of memory per ledger. Two followers of one client at distant heights replace each other's page, and are as slow as before.
