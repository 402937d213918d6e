# Recovery after a whole ledger restarts

The measure is the time from the restart until the last credit that took over 16 s, at 3,000/s on 7+7 validators. The target is 18 s.
`scenarios/ledger_restarts.json` reports it as `slow_credit_recovery_s`. Each figure is one restart, in a shorter run of the same kind.

## Problem

Power losses gave about 21 s (Osprey) and 28 s (both). Let *w* be the time from the restart to Osprey's next slot. Osprey's transfers need that
slot and then one of Kestrel, so the floor is *w* + 2 s. If that slot comes too early for the validators or their clients, it is *w* + 14 s.

With SIGKILL on one shared machine, the result was *w* + 14 s at every phase: 14.8, 17.8, 20.8 and 23.9 s. It was the same for Osprey alone and for both
ledgers, with and without gateways. Start-up was not the cause:

| After the process starts | Step |
|---|---|
| 0.1 s | The store is open. |
| 0.3 to 0.7 s | The state is replayed. |
| up to 0.1 s later | Peers have answered, and the validator signs. |
| the next slot | The first block commits. |

## Causes

1. **The pools are in memory.** Osprey lost up to 12 s of accepted transfers, and gateways sent them again only after a block lacked them.
2. **Wallets backed off** for half the outage's length. The SDK now probes a gateway every second.
3. **The load generator** queued 200 small requests per second of outage, and needed seconds to send them. It now merges them.

| Option for the first | Result |
|---|---|
| Restore the pool from the body store | Not built. A power loss drops the newest bodies, so resubmission is needed anyway. |
| Ask whether one old transaction is still pooled | Not built. Its wallet may have resubmitted it elsewhere, which hides the loss of the others. |
| Probe the validators, and resend everything after an outage of over two thirds | Chosen. It costs four small requests per second. |

At first the load generator resubmitted too when it used gateways. Its copies delayed its new transfers by about 3 s, and gave 18.2 to 19.4 s at *w* = 4 and 5 s.

## Result

Power loss on separate machines in three sites with 80 ms round trips, through four gateways. Every transfer was credited, and each first block was at the first slot
that was at least 1.5 s after the restart. The figures marked † predate the last correction of the load generator.

| *w* | Osprey | Both |
|---|---|---|
| 0.5 s | 16.9 s † | 15.2 s † |
| 1.5 s | 15.9 s † | 15.8 s † |
| 3 s | 17.2 s † | 17.2 s |
| 4 s | 8.5 s | **18.15 s** |
| 10 s | 14.4 s † | 12.3 s † |

## What remains

- At *w* = 4 s with both ledgers, a few of Osprey's transfers still missed its first block, which held 35,835 of about 36,000. They were not identified.
- The first block is twice the usual size, and its delivery often takes a second slot of Kestrel.
- If power fails while a block is being decided, a sender's ordered transactions wait for the first block before a gateway resends them, which costs
  another slot. That block may still be finalized with the first one failed and the second executed.

## Without probes

Gateways now [send everything pending before each slot](gateway-submissions.md#one-retry-rule), and no request waits for its order. At 240/s on one shared machine,
the eight restarts of the scenario gave 7.1 to 17.1 s, and three three-way splits of both ledgers 9.1 to 15.1 s. After one split, three voters rejected
a proposal that lacked what only their side had pooled.

## A stalled height after a partial restart

`ledger_outage` once gave 20.1 s. Its last fault stops three of seven validators, and they return at *w* = 6 s. A starting validator waited for the next slot
even if its height was long overdue: in one run the first block came 8.05 s after the repair. If the first proposer had kept running, that slot decides
its proposal from the start of the stall, and the backlog needs *w* + 14 s. That explains the figure, but the run itself was not traced.

A starting validator now joins as soon as it sees a vote of its height. In the next run the old proposal was decided first, the backlog
was in the next slot, and the result was 8.1 s. Starting every overdue height at once was not built: after a restart of all validators, an empty
block could slip past the next slot. The scenario's other faults gave 4.3, 8.2 and 14.2 s.

## The load generator and a lost validator

The 25.3 s maximum of `validator_faults` was 10 transfers. The slowest was scheduled 0.12 s before a validator's partition, within the time
for which a validator holds its open bundle. The batch client resubmitted only after a block lacked them.

| Option | Result |
|---|---|
| Copy everything, or resend it before each slot, as a gateway does | Not built. It doubles the requests of every benchmark. |
| Resubmit what a validator accepted once it answers `unavailable` | 25.3 s. A partitioned validator gives only timeouts. |
| Also after a timeout, unless it has answered another request meanwhile | Chosen: 17.15 s. The remaining five transfers waited 3 s for that validator, just before the slot. |

That replaced the generator's probes for outages. Three restarts of whole ledgers, at *w* = 3 to 6 s, then gave 5.1 to 8.1 s. This changes the
harness and not the product. A client of the validators' API must do the same itself, or use a gateway.
