# A whole network on virtual time

## Problem

Transfers missed a slot for five unrelated reasons, each found by tracing one long run on several machines. Two SDK tests took
the best of several tries, because a busy machine adds requests. The aim was to run the real programs through many fault
schedules, with limits on time and requests that hold for every wallet whatever the test machine does.

## Reaching the network and the scheduler

| Option | Result |
|---|---|
| Dial and listen parameters on each component | Not enough. CometBFT calls `net.Listen` and `net.DialTimeout` itself, and its `Transport` interface takes a private type. |
| Those, and a patched temporary copy of CometBFT | A prototype ran this way. It can stop a server only gracefully, and a "paused" one keeps running its timers. |
| An overlay of the standard library | Chosen. No product code has a seam, CometBFT is untouched, and the same test runs on older commits. |

The overlay inserts eleven statements. A goroutine inherits a process from its creator, which gives `net.Dial` its source host, and
checks after each wakeup whether that process is paused. A crash is an endless pause, and the successor gets a copy of the files.
The overlay also lets the clock advance while goroutines wait for a mutex: CometBFT holds its own while the application waits for
a slot or a body. The price is a dependence on eleven lines of Go's source, and a second compilation of all dependencies.

Three things went wrong.

- `selectgo: bad wakeup`. The hook's first sleep allocated a timer, and a collector assist uses the `g.param` that the interrupted
  `select` still needed. The timer is now allocated with assists disabled.
- `gcBgMarkWorker: mode not set`, once, in the launcher. The hook was a call after every wakeup, and so a preemption point where
  the collector allows none. Its condition is now inline.
- One seed occupied 518 MB for 6 MB of data, through Pebble's preallocation. That and `fsync` are skipped.

Each seed has its own operating system process, and takes 14 to 30 s of CPU time on average, depending on the machine's load. Scheduling is
not seeded, because file system calls and the collector would have to be too. A failure often recurs with its seed, but not always.

## Does it find the known causes?

The simulation was copied onto two earlier commits, without the three calls that their SDK lacks.

| Cause | Code | Result |
|---|---|---|
| The order rules drop transfers and cost honest proposers their rounds | 9ae40a9 | `inclusion` fails in 8 of seeds 1 to 18, such as 1, 6 and 7, each time for a sender of overlapping requests. The bursts of 20 wallets did not trigger it. |
| A resumed validator checks bundles against old state | 854b009, without the order rules | Seeds 8 and 48: the resumed proposer omits 900 transactions. Of seeds 1 to 100, only the eight that resume the next proposer were run. |
| Nobody forwards bundles around a cut link | 854b009 | Before the last change to the bulk sender, 11 of seeds 1 to 40 failed `inclusion` or `rejected-proposal` after a cut, such as 11, 12 and 29. In one, only deliveries were missing. |
| A credit at the timeout height; no replay check | one edit each | `P2` fails in seed 1. |

The first version missed the second cause, and so did the second, in 40 seeds. Random wallets are funded at genesis, so an old state accepts
their transfers. It takes more than 2,048 failing transactions from one peer, in an earlier bundle, from an account funded in a block that the
validator missed, and the next slot must be its own. Hence the bulk sender, and faults aimed at proposers. The first check also excused a proposer
for 3 s after a pause, which would have hidden seed 8.

## What it found

| Symptom | Cause | Change |
|---|---|---|
| An honest proposal is rejected while a link is cut | A relay message was announced only by the validator that received the upload, and by the others after the next block. | Each validator announces its candidates 750 ms before a slot. |
| Five tip requests instead of two, without a fault | A gateway waited 50 ms for a block's parameters from a validator 70 ms away, and then served the previous tip. | It waits 200 ms. |
| 122 requests and 76 connections from one wallet in 19 s of an outage | Each retry at a validator asked every endpoint, twice. | A watch asks only its own endpoint. |
| 173 requests in 30 s while relaying is stopped | A wallet without gateways asked a quorum after each block. | It backs off once the transfer is saved. |
| Credits verified after 17.1 to 18.8 s, in 6 of 124 seeds | A wallet without gateways asked the same silent destination validator three times. | It rotates among the destination's validators. |
| Credits up to 22.6 s after a ledger resumed (seeds 252 and 335) | The SDK cached a 10 s timeout for another 10 s, and refused to sign meanwhile. | Only callers with a fallback reuse a failure after 0.5 s. |
| 102 requests while the destination is down (seed 253) | The optional confirmation of its set asked every endpoint eight times, although signing had just failed to reach it. | It is skipped then. |

For the first, announcing each pulled message at once needs no timer. It was not measured, and was rejected because a validator that
is slow to fetch would request the message from every announcer after 300 ms, which multiplies the traffic of an overload.

Three bounds on requests were wrong guesses, and were raised after reading the timelines. Signing while a block arrives can cost
three more. A wallet that sees a set change before the other endpoints asks all of them. A query cannot fail in an outage before it has asked every
endpoint. No latency or inclusion limit was raised.

## Seeds 1 to 1,000

On 6d15d58, 987 seeds passed. The other 13 failed only `latency` or `request-count`, each during or after an outage.

| Seeds | Cause | State |
|---|---|---|
| 252, 335, 368, 375, 515, 691, 779, 953 | The cached failure of a tip query, above | Fixed; each passed once afterwards. |
| 253, 617 | The optional confirmation, above | Fixed, likewise. |
| 594 | Each status query of a wait also resubmitted to every endpoint of the stalled ledger. | Fixed, likewise. |
| 7 | The destination crashes 19 ms after the credit, so the wallet first learns of the acknowledgment. `addCreditBlock` then looks for the credit's block for 5 s, with 65 requests. | Fixed later, below. |
| 850 | Relaying stops, the wallet moves to another gateway and backs off, and that gateway is isolated 9 s after the relayers return. The credit is on time, but the wallet sees it 14.7 s later. | Fixed later, below. |

## The last six seeds

A later run passed 996 of the 1,000. Seeds 7 and 40 failed only in some runs.

| Seeds | Cause | Change | Failed runs before, after |
|---|---|---|---|
| 642, 662, 850 | A wallet's endpoint goes silent during the long backoff of a relayer outage. | [Pings](wallet-retry-rule.md#a-silent-endpoint-in-a-relayer-outage) | 3 of 3, 0 of 6 |
| 855 | A proposer resumes 274 ms before its slot. | [Immediate fetches, and a later record of due work](bundle-exchange.md#proposers-that-have-just-returned) | 1 of 2, 0 of 6 |
| 40 | A proposer's fetch requests wait for a TCP retransmission. | Requests on the control connection, in the same entry | 2 of 9, 0 of 60 |
| 7 | Each retry for lagging gateways dials every crashed validator. | A query dials each once. | 2 of 8, 0 of 8 |

Seed 7 still failed when only the failover query skipped those validators, because its requests can also come from a quorum query. Its
wallet still gets its result 5 s late, during the destination's outage. Afterwards, the new seeds 1,001 to 1,270 passed.

## Seeds 1 to 1,000 at 547301c

998 passed, and none broke a promise or missed a slot. In 518 and 743, all three gateways are paused just as one wallet submits, and it makes 29 and 31 requests, against bounds of 28 and 29.
In 518 the timeline shows why: the wallet moves to a validator, which pushes nothing, so it collects the events and proofs itself. Neither the bound nor the wallet was changed.
