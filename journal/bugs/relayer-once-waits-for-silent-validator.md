# `relayer --once` waited minutes for a silent validator

- **Found by:** an independent tester (a model).
- **Symptom:** With one paused validator and about 50 roots of pruned blocks in the light client, `--once` took 100 s.
- **Cause:** The fork check requested 16 headers at a time. The other validators answered `out_of_range`, so each group awaited the silent one's 30 s timeout.
- **Fix:** A root stops counting toward that limit 1 s after an endpoint has answered `out_of_range`. The timeouts overlap, and every endpoint is still asked for every root.
- **Failed attempt:** Releasing the slot only for a suspended endpoint left the original case above 45 s.
- **Test:** `TestOnceAwaitsASilentValidatorForAllPrunedRootsConcurrently`.
- **Cost:** A silent endpoint can have 256 pending header requests. The check still takes one timeout, plus about 1 s per 16 roots. Skipping that endpoint was rejected: it may hold the only header that proves a fork, and `--once` has no later check.
