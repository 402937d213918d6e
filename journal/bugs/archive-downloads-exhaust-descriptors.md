# Paused archive downloads use up the descriptors

**Found by** an independent tester (a model).

**Symptom.** With an open file limit of 8,192, one address requested a segment on 10,000 HTTP/2 streams and read none. A gateway and a validator each exited with "too many open files" within 4 s.

**Cause.** Each download kept its descriptor while it waited for its client. Only the memory budget bounded them, at 10,922, and the limit of connections reserved nothing for them.

**Fix.** At most 32 downloads of a process keep a descriptor. Every other one opens its file for each read of 32 KiB, during which it holds one of the few read slots.

A budget of descriptors with eviction was the alternative. It was not built, because it would refuse or cut off honest downloads beyond a few hundred.

**Test.** `TestPausedDownloadsHoldFewDescriptorsAndComplete`.

**Cost.** Beyond 32 concurrent downloads, each read takes two more system calls, and a download ends early if its file is sealed or deleted meanwhile. Its client sees that from `Content-Length`.
