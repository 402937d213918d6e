# Waits for a block before the network file's validator set never ended

**Found by** an independent tester (a model).

**Symptom.** The network file pinned a later set than the one that signed a transfer, and only the gateway retained its block. `submit --wait`
and TypeScript's `followDeposits` did not end. `status` called the healthy gateway failed, and advised removing it from the network file.

**Cause.** Go's search for a transaction dropped the gateway's `ErrUntrustedValidators`, and took it for an endpoint that is down. The
TypeScript follower knew only pruned blocks and those of version 1 as permanent failures.

**Fix.** Such an endpoint counts as one that has answered, as it already did for `deposits`. If all others have answered too, `Status.Cause` matches
`ErrHistoryPruned` and `lightclient.ErrUntrustedValidators`. A Go wait ends with that once the transaction has expired, as for any pruned block. The TypeScript
follower throws. Each message, also that of TypeScript's `HistoryPrunedError`, asks for an earlier network file. A lying endpoint gains nothing, since it could claim pruning instead.

**Test.** `TestWaitEndsIfTheOnlyArchiveHasABlockBeforeThePinnedSet`, and "the follower and a wait end if the only archive has blocks before the pinned set" in `archive.test.ts`.

**Cost.** None known.
