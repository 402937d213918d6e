# TypeScript waited for a paused validator at each archived block

**Found by** an independent tester (a model).

**Symptom.** With one paused validator, 16 archived blocks of a retired set took 66 s.

**Cause.** The client followed parent hashes only after the quorum's query for the block had failed, which took the silent endpoint's timeout.

**Fix.** As in Go, it also follows them after one second.

**Test.** "the only archive serves blocks of a retired set" in `archive.test.ts`.

**Limit.** Each such block still takes that second.
