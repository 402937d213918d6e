# An independent promise checker

## Problem

The audit, the benchmark harness and the property test all use the product's encoders and verifiers. A misreading of the specification
that they share would pass all three. The checker was therefore written from the requirements, `docs/` and the `.proto` files, by a model
that had written none of the product, and ran before any Go source was read. Those pages sufficed: on its first run, its own
signing, header verification and fee accounting agreed with the ledgers on every balance.

## Choices

- **Inclusion from blocks, effects from the signed transactions.** Clients' answers alone cannot predict a balance, because fees
  depend on the proposer and on which relayer won. Events alone would only show that a ledger agrees with itself.
- **Record, then check.** The rules are a pure function, so one real record serves as the fixture for all 39 of them.
- **Waits are for conditions.** The short form took 61 s pinned to 2 cores of a busy machine, 12 s of it for the altered records.
- **Only a fixed minority loses disks.** Wiping different validators in turn can need the operator override, which is documented.
- **"Stale" allows one block.** A quorum that reports no higher block can be one height behind the fastest validator.

## The promises

"Elsewhere" means that a test of that name or package exists. It was not reviewed.

| Promise | Checker rule | Elsewhere |
|---|---|---|
| P1: saved survives kills, wipes and rollbacks; one relayer finishes it | `P1/*` | |
| P1 across power loss, I/O errors and a full disk | | `internal/validator/store`, `internal/validator/bodies`, `test/faults` |
| P1 after a replaced set and pruned history; the light client never expires | | `test/faults` |
| P2, the settlement rule, whole batches, `pruned_below` | `P2/*` | |
| P3; escrow, burn and held fees | `P3/*` | |
| P4; closing; only the opener sends | `P4/*` | |
| P5: stalls lose nothing; forged and ineffective messages fail; nothing is left after a drain | `P5/*` | |
| P5: stale heights, unknown heights, zero roots, forged headers and absence proofs | | `internal/ledger`, `lightclient` |
| Fee shares; what a refund returns; 256-bit amounts; no overdraft | `funds/*` | |
| Replay protection, the validity window, safe resubmission, rejections that name a field | `transactions/*` | |
| One request keeps its order | `transactions/request-order` | |
| "Not included" is final, and never signed from a partial history | `transactions/not-included-is-final`, `commands/status-matches` | |
| One lying validator deceives no client and no relayer | | `client`, `internal/relayer`, `test/faults` |
| Deposits are complete and resumable | `commands/deposits-are-complete` | |
| A pruned cursor is an error; timeouts count from the destination's tip or slot | | `client` |
| A returning validator gives no stale answer and signs nothing twice; a crashed ledger resumes | `validators/*`, `P5/progress-resumes` | the fence itself: `internal/validator` |
| No burst of blocks after a stall | `validators/no-block-burst` | |
| Set changes, freezing, recovery, governance quorums | | `internal/ledger`, `test/faults` |
| A Byzantine proposer or clock skew changes no outcome | | `test/faults` |
| Lane order and reserved space; unfunded transactions fill nothing; overload is retryable | | `internal/ledger`, `internal/validator/mempool` |
| Relay pool: bounded withholding, fair verification, headers in the same block | | `internal/validator/relaypool` |
| API size, rate and memory limits | | `internal/apiserver` |
| Latency, throughput and flat growth | | `scenarios/` |

No automated test was found for these: power loss of a whole validator process, as opposed to its store (the consensus log and the
signing state are synced separately); the same validator key in two processes, which the docs forbid.

## Findings

No run lost, duplicated or misdirected funds. Three other promises failed.

1. **Request order.** The first long run had 16 violations in 681,137 checks. Each was a transaction that lacked funds in its
   bundle's block and executed 1 to 11 blocks later, although no client had resubmitted it. Unit tests reproduced two causes:
   pools accepted a finalized bundle again from a lagging peer, and the original of a repacked bundle stayed pooled.
   - Evicting any bundle that overlaps a block was rejected unbuilt: a proposer could empty every pool by including one transaction
     of each bundle.
   - Request boundaries in the bundle message would give an exact, stateless rule, but need a new message format and repacking in
     the pool. Built later ([request order](request-order.md)).
   - Pools now remember 32,768 finalized digests, and evict a repacked bundle only if each of its other transactions can have
     failed. A validator that restored a snapshot, or never held the original, could still pool it.
2. **`deposits --follow` exited with code 4** if it started during an outage, because it queried a tip that it did not need.
3. **`deposits` omits a send to oneself**, while the docs said "every send to the address". The omission is deliberate and the safer
   behavior for an exchange, so the docs and the rule were corrected, and the load now contains such sends.
   `run/coverage` fails a run that executed none.

## Results

Single runs on a shared 32-core machine. Both long runs used `-seed 126992838` and had 26 faults.

| Run | Saved transfers | Refunded | Result |
|---|---|---|---|
| Long form, before the fixes | 903,412 | 47,690 | the three findings |
| Long form, after them | 1,006,090 | 62,532 | passed, with 778,023 checks of request order |
| 4+4 validators, 600/s, 30 s of faults, six random seeds, after the fixes | | | all passed |

All 14 broken builds failed the expected rule, in 4 minutes with four at a time. The thinnest margins were 2 violations each for the
missing order check and the missing `settled` check, so a run can miss those. The build that answers before catching up also
sleeps for a second, to make its window longer than the 50 ms between queries.

## A broken build that stops itself

In 2 of 4 repeats, `no_settled_check` failed the checker without violating `P2/settle-once`. Its second settlement overdrew the held fees, and the
validators stopped on their supply invariant before finalizing that block. Disabling that guard in the broken build did not help: validators still
crashed in 3 of 6 runs. The test now accepts `run/no-unexpected-exit` for that build, only if a log names the supply invariant. A fifteenth build, which records
every settlement twice, exercises `P2/settle-once` in every run (about 9,000 violations in each of 4).
