# A set change was reported as passed by a light client that had not

- **Found by:** an independent tester (a model).
- **How it showed:** After a recovery with a mistyped height, the command exited with code 0 while the retired set was still trusted.
- **Cause:** It compared only the light client's height.
- **Fix:** `checkClientState` requires that the height exists, and that the client trusts the set which follows that header. Otherwise the command says why, and keeps waiting.
- **Test:** `internal/cli/testdata/set_change.txtar`.
