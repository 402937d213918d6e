# A new exchange database waits for an endpoint that withholds blocks

**Found by** an independent tester (a model).

**Symptom.** With a retention of 30 s and one validator that answers `GetStatus` but not `GetBlockEvents`, nothing was credited in 600 s, and a deposit's block was pruned meanwhile. Release 0.2.0 does the same.

**Cause.** `FindOldestHeight` [skipped silent endpoints](new-exchange-waits-for-silent-validator.md), but probed only `GetStatus`. Each pruned height of its bisection then waited 40 s, and the result was pruned before it was read.

**Fix.** Each response of the search has 5 s, and an endpoint that times out is not asked again. The search ends with a proof of its result, and moves it up in doubling steps if it was pruned meanwhile.

**Test.** `TestNewDatabaseDoesNotWaitForAValidatorThatWithholdsBlocks`. In one run of the tester's case, the deposit was credited after 3 s.

**Cost.** Older blocks that only such a minority retains were not read, which [lost deposits](slow-archive-taken-for-pruned.md). They now stay pending.

Pending ranges also end the wait for an endpoint that proves an older block and then fails (`TestNewDatabaseDoesNotWaitForTheOnlyEndpointWithOlderBlocks`).

The search for the start needs most gateway operators. Without them the database [starts at the tip](archive-failing-pages-stalls-new-exchange.md), and reads the
validators' blocks as pending ranges (`TestNewDatabaseDoesNotWaitForTheOnlyGateway`).

**Superseded** by [clients-read-archives.md](../clients-read-archives.md).
