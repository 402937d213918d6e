# `verify --id` refused the proof that `status --id` had just saved

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** For the row `INV-7`, `verify` exited with 11.

**Cause.** It compared only the exact spelling.

**Fix.** It also accepts the normalized spelling, and says so. The proof of a claim gives code 10.

**Test.** The script `payment_ids.txtar`.

**Cost.** None.
