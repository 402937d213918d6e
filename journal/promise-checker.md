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

## Sequences, partitions, governance and the upgrade

The rule for the order of a request exempted every transaction that was submitted twice, and resubmission was what broke the order.
That promise is withdrawn. `transactions/sequence-order` reads only blocks: each account's sequenced transactions execute as 0, 1, 2,
and their packets keep that order. It has nothing to exempt. A ledger that executed none would pass it, so `run/coverage` requires
resubmitted and contested ones, and one quiet request of eight must execute in a single block. A short run has about 1,300
resubmitted ones and 4,600 that lost their number. A gateway also lost its exemption for dropping an overtaken transaction.

- **Governance gives every validator the same new power.** The set's hash changes about 18 times in a short run, so gateways, relayers,
  wiped validators and commands must all follow it during faults, while quorums and fee shares stay as they were. Replacing keys,
  pausing a denom and freezing a client each need a larger model, and were not built.
- **Partitions are TCP proxies between validators only.** Clients still reach an isolated validator, which is the harder case.
- **The upgrade precedes the faults.** A fault during the activation is not checked here.

| Promise added since the table above | Checker rule |
|---|---|
| Sequenced transactions execute in order, once, and in one block if they are in one request | `transactions/sequence-order`, `execute-once`, `sequences-share-block` |
| A proposal needs a quorum, executes once and expires | `governance/*` |
| P5 across partitions; P1 across set changes and pruning | `P5/progress-resumes`, `P1/*` |
| An upgrade refuses no ordinary transaction, and no sequenced one precedes it | `transactions/submit-result-matches`, `execute-only-valid` |
| A gateway resubmits what it accepted; the wallet socket proves what the stream proves | `P5/progress-resumes`, `gateways/proof-matches` |
| Retired keys deceive no client; flow limits; `payout` pays once; REST | none |
| A transaction pooled 1 s before a slot is in its block | none: it is a matter of time, which `missed_slots` measures |

Two runs failed while this was built through the checker's own mistakes: a proposal lacked its last field, and the relayers were
stopped before they had carried the last set change, so the checker's own uploads could not verify.

In a third, `P5/relay-has-effect` accepted its altered record. The first guess, that the run had no batch without a refund, was wrong: the
kept record had 14. The rule had been relaxed for version 3's receipts of declined packets, and then also excused an empty settlement of a
credited batch. It now excuses only a receipt without any credit, and the alteration is unchanged.

Two broken builds violate the sequence rule: one accepts a gap (7 violations), and one a used number (97). `deletion_without_receipt` was expected
to stall its stream, but in one run pruning moved the stream past the deleted batch. The checker caught that under two other rules, and the test
now expects the one that both outcomes violate.

## Accepted transactions that were not executed

Two of ten long checks at `23cac4e`, seeds 3133290771 and 3383087009, left 36 and 2 transactions unexecuted that a gateway had accepted. Reading the gateway
found two faults that can do that. An overloaded sender at the head of a shard's queue blocked all later ones, and an address's failures dropped its accepted transactions.
With both fixed, ten of ten passed at `deea194`, those two seeds included, and four with an upgrade.

That does not prove the cause, because the failures were never reproduced and their records were not kept. Another candidate is the checker, which also demanded a transaction that
was first accepted less than a second before its last valid block. A violation now prints the timeline of its transaction, which would tell the two apart.

The checker now requires a transaction only if it was accepted 1 s before the slot of its last valid block, which is the documented target. Two later records show that the
load reaches this case, through requests that are repeated up to 15 blocks later. One has 65 transactions that were first accepted 68 to 215 ms before their last slot, and
executed. The other has 3 that a validator accepted after that slot had begun, and that no block executed. Whether it caused the two failures remains unknown.

## An aborted run that reported violations of P1 and P2

A long check at `81d1f3c` with seed 3133290771, on 8 busy cores, aborted because Kestrel validator 6 was not ready within 3 minutes. It then reported violations of P1, P2
and `endpoints/single-history`. **Its record was lost, so that run cannot be checked again.** The same commit and seed ran three more times, on 6 cores of a machine with a load average of 100 to 800.

| Run | Result |
|---|---|
| 1 | Complete. Validators 5 and 6 were unready for 104 s after a wipe. One wallet socket got status 400. |
| 2, with validator 6 stopped by SIGSTOP after its faults | Aborted, with both histories complete. It reported 794,919 violations of `P1/saved-is-finished`, and none of P2 or `single-history`. |
| 3 | Aborted like the original, without interference: validator 6 was unready for 193 s after a wipe. It reported P1, P2, `single-history` and eight other rules. |

**The violations came from the checker.** An abort alone gives only those of unfinished transfers. In run 3 its followers were also six blocks behind on each ledger, so answers and
settlements named blocks that the history lacked. The rules now count such a check of an aborted run as unchecked, and ignore blocks that depend on a missing one. On the records of runs 2 and 3
they find the progress timeout and no other violation. An aborted run still fails, and after a timeout it now completes its history first.

**The unready validator was a fault of the product.** An empty validator prefers a snapshot, but needs answers from more than a third of its peers for it. With fewer
it executed block 1, and then no longer counted as empty. Any lag below 10 minutes is left to block sync, so it executed the whole history, at 0.6 blocks a second while the ledger added 0.4.
In run 3, validator 5 was wiped at the same moment, restored a snapshot, and was ready in 15 s. In run 1, 4 of 8 wipes missed the snapshot. That early answers were the reason follows from the
code and a unit test, since no log lists them. The preference now lasts until a snapshot or the tip. Waiting for more answers was not built: it needs a timeout for small ledgers.

**The status 400 was another.** `net/http` reads the first 14 bytes of a connection alone, to detect HTTP/2. If the read deadline passes before the next read, it parses them as the request line.
That seed pauses a gateway for 10.1 s, and the deadline is 10 s. A bare server with those settings answered 2,489 of 5,400 valid requests with 400 after such a pause. The API server now closes that connection.

With both fixes, three of three runs of that seed passed on 6 busy cores, two at `b3b8870` and one at `afe5dc4`. All 28 wiped validators restored a snapshot.

The changed rules caught 18 of the 20 broken builds with four runs at once on those cores. The other two runs aborted early, because a wiped validator needed more than their 45 s. In the short form only one
peer has a checkpoint, which justifies no snapshot, and block sync fetches the bodies of one block at a time. Run alone, both builds were caught. The old rules would have counted one of those aborts as a catch.

## Ten long checks of 547301c

Eight passed, among them both that upgraded from 0.2.0. Seeds 2073558751 and 4223451665 reported `no-stale-answer`: a wiped Osprey validator answered "at height 4" while the ledger was at 13 and 11.
The first guess was a false quorum at the tip. The records refuted it: those answers lay between current ones of the same validator.

Each validator had executed blocks 1 to 4 and then restored a snapshot, which the fix above made common. The checker took `last_height` of `GetTransaction` for the endpoint's height. It was 4 in two cases:

- **No range reached the tip yet. This was a fault of the product.** The answer and `earliest_height` named the last range, 1 to 4, which clients read as a history without a gap.
  No attestation was false. The range is now empty in that case, and the checker's rule for such answers is unchanged.
- An attestation is about the range 1 to 4, as the API specifies. For those answers alone, the checker now takes the height from the endpoint's status.

The first repair changed only the checker. Its independent reader found the client's assumption.
