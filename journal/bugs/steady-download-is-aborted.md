# A steady download through a local proxy is aborted

**Found by** an independent tester (a model).

**Symptom.** Over loopback, readers of a 32 MiB response at 30, 100 and 250 kB/s were cut off after 5 to 10 s, although the limit
is 64 KiB per 5 s.

**Cause.** The send buffer grows to megabytes, and Linux resumes a blocked write only once a third of it is free.

**Fix.** Accepted sockets set `TCP_NOTSENT_LOWAT` to 64 KiB. The same three readers then ran for the whole 15 s of the experiment.

**Test.** `TestBlockedWriteResumesBeforeThePeerHasReadMegabytes`.

**Cost.** A large response wakes its writer more often. That was not measured.
