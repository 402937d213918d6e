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

**An empty signing state is usable at a key's first height.** Otherwise no ledger could start. A validator that is wiped during exactly
that height, and whose vote no answering peer saw, can double-sign there.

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
