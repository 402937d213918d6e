# One endpoint with retired keys could forge an old block for the Go SDK

**Found by** a developer (a model), by reading. A test reproduced it; it was not run on separate processes.

**Symptom.** The client accepted a block that leaked keys of a retired set had signed, at a height that the quorum had pruned. Such a block can hold any deposit. No release has this code.

**Cause.** `downloadLowerLink` compared the hash that each header's commit names, and then followed the header's parent hash. Nothing bound the two, so one header with a genuine commit could name the forged block as its parent.

**Fix.** It computes the hash from the header's fields, as the TypeScript client does. A validator's gap download, the only other follower of unsigned parent hashes, verifies each header.

**Test.** `TestOnlyArchiveForgesNoParentHash`.

**Cost.** One header hash per linked block.
