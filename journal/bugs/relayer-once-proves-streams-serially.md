# `relayer --once` took minutes to report held version 1 batches over a slow link

- **Found by:** an independent tester (a model), in the review of an [earlier fix](relayer-once-trusts-one-validator-behind-gateways.md).
- **Symptom:** With a held batch in each of 150 version 1 channels and a round trip of 100 ms, exit code 4 came after 158 s instead of 20 s.
- **Cause:** Eight sequential proof queries per stream.
- **Fix:** Seven of them run for 16 streams at once.
- **Test:** `TestOnceVerifiesManyHeldStreamsConcurrently`.
- **Cost:** The enumeration still takes one round trip per stream, because each proof names the next key.
