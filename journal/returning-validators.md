# Returning validators

## Problem

A validator with an old or empty disk must not sign twice, yet a ledger whose validators all crashed must resume by itself. Neither
can tell from its disk which case it is in. `docs/validator.md` states the resulting rule.

## Choices

**Stop the engine; do not only refuse signatures.** CometBFT asks for each vote once. A refused prevote is never requested again,
and a round without two thirds of prevotes has no timeout, so a signer that is unlocked later would leave the ledger halted. A fenced
validator therefore follows by block sync, and starts the engine when it may sign. Peers see it as an absent proposer and skip it.

**Prove a tip by holding it.** Answers to tip queries carry no header. The validator syncs what peers claim, and counts the answers
that are not above its own verified height. A false claim only removes its sender from the quorum.

**Ask peers whether the vote is needed.** A local stall timer would add more than a block interval to every whole-ledger restart.
Counting unanswered peers as absent would resume needlessly while connections are still opening. Instead each answer says whether its
sender is progressing, which covers a crash of everyone and a stall with one comparison.

**An empty signing state is usable at a key's first height, if peers recorded it as the key's first.** Without an exception no ledger
could start. At first the height alone sufficed. Two tests then showed a validator resuming after a wipe: one at height 1 and one after a
set change, each with its votes kept from all peers.

| Option | Result |
|---|---|
| `keys new` or `genesis` writes an initial state | Not built. Neither knows the data directory, and keys are copied between hosts, so operators would get a step. A token next to the key would return with every backup of the key. |
| Peers record a flag, "this key has started" | Not built. A validator that crashes between their record and its own could not tell itself from a wiped one. |
| Peers record the state's random ID; any other ID refuses | Not built. One Byzantine peer could block a first start unless IDs were signed, and the honest witness may simply answer late. |
| Peers record the ID; a quorum must confirm it | Chosen. It costs one more tip query at a key's first start, and one synced file replacement per peer. |

Every start announces the ID, not only one that is needed: a new member usually passes the fence as a follower, and would otherwise reach
its first height unrecorded. [A later section](#a-keys-first-height) shows why a wipe together with a lying witness remains undetectable.

**Own signing state file.** Two checksummed slots take one write and one sync per vote, with no rename. The file holds the whole vote,
so one that a crash kept out of the write-ahead log is sent again.

## Mistakes found

- A block's validator sets were stored one step after the block. A peer that followed closely got an error for an advertised height.
- A failed source was only skipped for a while. Six slow peers that advertise a false newest snapshot could have taken turns forever.
  Sources are now ranked by their failures.

## Measurements

Single runs on one 32-core AMD EPYC machine, shared with other work.

| Run | Result |
|---|---|
| `validator_faults.json`, inline bodies, load average up to 250 | p99 14.73 s and 14.44 s |
| the same, compact bodies | p99 14.02 s and 14.06 s |
| `ledger_outage.json`, inline / compact | recovery 7.1 s / 7.5 s |
| 4+4 validators, 100 ms blocks, two to four of each ledger killed every 4 s (175 kills) | 69,247 of 69,247 credited, no double signature |
| a validator paused, and one partitioned, for 75 s with 30 s of retention | both restored a snapshot without a restart, and their votes were then needed |
| empty disk, 5 million accounts, 4 validators, 3,000/s each way | caught up 5.2 s after the start (genesis 2.9 s, 253 MB snapshot 2.1 s), signing after 8.8 s |
| SIGKILL in the same run, 3 blocks after a checkpoint | caught up after 1.2 s |

In that last run the peak resident memory of a validator was 1,060 MB.

## A key's first height

A new ledger and a new member must sign from an empty state, but a wiped validator must not. Peers tell the two apart. A validator
that has caught up announces the ID of its signing state in every tip query, and each peer syncs the first ID that it gets from a
key to disk. The validator signs nothing until a quorum has such a record. At the key's first height in the set, an empty state is
usable only if a quorum, the validator included, has recorded that very state. A data directory may thus be discarded freely until
the validator has met a quorum after `genesis_time`; later it counts as a lost disk.

A wiped validator still passes as new if every peer in its quorum is Byzantine, has lost its own disk, or never heard from it. With
an unchanged set, the wiped and the Byzantine validators then hold more than a third of the voting power together.

No automatic rule can exclude that case. Of four validators, let A vote with B and C, lose its disk, and return while B is down.
D has never seen A, and C denies it. A has the same disk and gets the same answers as at a first start with B absent, where it
must sign.

## The lock

Only CometBFT's log restored a lock. With that log deleted and the signing state kept, as the runbook advised, a validator that had
precommitted one block prevoted another in the next round.

| Option | Result |
|---|---|
| Refuse to resume without a log | Not built. A truncated log looks whole, and the ledger would wait for an operator's unsafe override. |
| Prevote nil instead | Unsafe. In CometBFT a quorum of nil prevotes unlocks everyone. |
| Keep the latest precommit for a block in the signing state, and apply the locking rule when signing | Chosen. It costs no extra write. The signer casts the prevote that the state machine would have cast. |

A record of release 0.1.0 gives the lock only if its latest message is that precommit; otherwise the log is trusted for that one height.
The locked block has [its own file](bugs/lost-locked-block-halts-ledger.md).

## The error that invites the override

`the ledger needs this validator` was logged on the first observation. Reading the code gives one way to reach it without a lost disk: a
validator that has never signed (a late starter, a follower, a fresh replacement) counts as needed while the others restart. Two plain
restarts of a 4+4 devnet of release 0.1.0 did not log it. It is now logged only for a member, once the same height is overdue.

## Two processes with one key

A second process passed the fence while the first kept signing, and the two replaced each other's connections. Refusing every new connection
while an old one exists would delay each return from a power loss by the 6 s idle timeout. Instead the handshake carries a random process ID,
and a peer pings the incumbent: if it answers within 1 s, the newcomer is refused. A process exits once more than a third of the voting power
refuse it, so one liar stops nobody. Two processes on different sides of a partition remain undetectable.
