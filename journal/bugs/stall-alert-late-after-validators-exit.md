# The stall alert is late if the scraped validators exit during the stall

**Found by** an independent tester (a model), who saw `ProofrelayLedgerStalled` still pending after 160 s. The manual promises 2 minutes.

**Cause.** The rule took each validator's last reported block age for one more minute. If a validator exited in the first minute of a stall, that age
stayed below the threshold, and the alert's own minute began up to a minute late.

**Fix.** The rule computes the time of the last block from each sample, so the age keeps growing without scrapes.

**Cost.** A subquery of 24 steps per evaluation.

**Test.** The case "the exit of all scraped validators during a stall does not delay its alert" of `make test-alerts`.
