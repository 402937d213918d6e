# `payout` runs that waited for one window paid an `id` on both ledgers

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by** an independent tester (a model), in a [wait that was undone](unannounced-payment-is-repeated.md). A developer (a model) reproduced it in the older wait of protocol version 2.

**Symptom.** Two runs with one state directory and separate stores got one `id`, 30 s apart, for different ledgers. Both paid.

**Cause.** The second run found the latest store locked and searched its cache. Both waits ended with the window, so each search ended before the other run's
announcement. If the paying ledger's window ended later, the run also signed on a search that was up to two minutes old.

**Fix.**

- A run repeats its search at each block of the other ledger until its own wait for release 0.2.0 has ended (`Payer.CheckUnannouncedWait`).
- A run that waits for that release, or has waited for a search of its store, needs the latest store unlocked. Otherwise it releases its own store and retries,
  as with default stores. Each run locks and records its store before it looks for the other's, so at least one of two finds the other.

Other runs still fall back to the cache. Otherwise one unfinished transfer would [stop the key's runs](payout-falls-back-to-stale-cache.md) on the other ledger of every network.

**Test.** `TestPayoutRunsThatWaitForOneWindowPayAnIDOnce`, `TestPayoutSearchesTheOtherLedgerUntilItsOwnWaitEnds`, `TestPayoutWithDefaultStoresWaitsForALockedLatestStore`.

**Cost.** Such a run signs up to one block of the other ledger later, and holds the searched store until then. On protocol version 2 the key's runs on both ledgers take turns,
even with `--store` and `--ledger`, and each turn has its own wait. One ledger's runs can [starve](payout-runs-starve-other-ledger.md) the other's.

**Still open.**

| Case | Why it remains |
|---|---|
| The runs have separate state directories, or a third run has replaced the `.latest` file, and their waits end together | No lock connects them. A second search after the own announcement would show each run the other's round. Both would then wait for the next window and collide again, so it needs a priority between the ledgers. It was not built. |
| The run waits after its search: for a pending round, after a governance operation, through an outage, or between rounds (`TestKnownBugPayoutSignsAfterAStaleSearch`) | `Pay` has no way to search again. The attempt below is not merged. |

**Attempt.** A hook in `payout.Options` ran before each round was signed. If the last search had ended over 5 s ago, the command read the other ledger's newer blocks
into its own cache, and compared the new IDs with those payments only. In its test it refused an `id` that was paid during a wait for a pending round, paid another `id`,
and paid through an outage with `--ledger`. The tests of `payout` and `internal/cli` passed.

An independent tester (a model) then found two regressions, and it was not merged. With a retention of 40 s, one run of 60,000 rows ended with exit code 8
after its first round. While the key also paid on the other ledger, each round repeated the quadratic comparison: 187 s of CPU time instead of 14 s.

It also has two costs. Without `--ledger`, an outage of the other ledger delays the later rounds of a large file. Blocks that are pruned during the wait end the run with exit code 8.
A payment between the last search and the run's announcement still goes unnoticed.
