# A test's count of relay requests depended on the scheduler

**Symptom.** `TestValidatorRequestsDoNotGrowWithTheNumberOfRelayers` failed once with the race detector, at a ratio of 1.21 against its limit of 1.2. It exceeded that limit in 6 of 16 such runs of commit 0475dde too,
and in none of 60 runs without the detector.

**Cause.** A gateway asks all validators for the verified roots, and cancels the rest once a quorum agrees. The test counts responses. Without the detector the cancelled requests never ran, and with its randomized scheduling most did.
That doubled the weight of the only query that 50 relayers make more often than five, because they sample more heights.

**Fix.** The test counts each such query as one quorum, which is what it counted without the detector. Its limit and workload are unchanged. The ratio is now 1.08 to 1.11 with the detector (14 runs) and 1.07 to 1.13 without (60 runs).
A gateway that does not share these answers gives 3.4.
An independent reader (a model) found that this missed simultaneous duplicate queries, so responses beyond one per validator now count again.
