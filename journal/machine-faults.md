# Faults on real machines

## Problem

SIGKILL leaves the page cache intact, so no test on one machine can show a missing fsync in the combination of the consensus
log, the signing state, the body store and the block log. Compact blocks add a risk: a finalized block names bodies that must
survive a power loss of every validator that voted for it.

## Run

Commit `eba6fd2`, `scenarios/machine_faults.json`, one run. 21+21 validators, each on its own 2-core machine, in three sites with
80 ms round trips; 3,000 transfers/s for 240 s, with compact blocks. A power loss dropped every unsynced write and did not close
connections.

| Offset | Fault |
|---|---|
| 20 s | Power loss of one Kestrel validator, restarted after 5 s |
| 45 s | Power loss of all 21 Kestrel validators, restarted after 8 s |
| 80 s | Power loss of all 21 Osprey validators, restarted after 8 s |
| 120 s | One-way partition for 25 s: one site, a third of each ledger, received but could not send. Both ledgers stalled. |
| 160 s | A Kestrel validator's machine was destroyed, and replaced 34 s later by one with an empty disk |

All 720,433 transfers were saved, credited and acknowledged. There was no violation, double sign or operator action, and 568
sampled balances were exact. p99 was 38 s. The replacement caught up 100 blocks in 8 s and signed again 12 s after its start.

## What it exposed

The generated configuration files were written without fsync, so they were synced explicitly before the first fault. Key, genesis
and configuration files are now synced when they are written.

## Repeat

After the later consensus fixes, the same faults ran again on `61303e2`, without the manual sync. All 720,998 transfers were saved,
credited and acknowledged, with no violation or double sign, and p99 was 36 s.

They ran a third time on `7631e59`, after the signing state and the directory syncs had changed: 719,710 of 719,710, with no violation or
double sign, and p99 38 s.

## Power loss during the upgrade

7+7 validators and 4 gateways in three sites started at version 1, under 2,800 batched transfers and 200 wallets a second. Kestrel
lost power between the two activations, then a gateway, then both ledgers, then Osprey again. All 466,501 saved transfers were
credited. Refusals lasted 52 s on Kestrel and 12 s on Osprey, and 1,426 wallets were refused with `obsolete_version`.

The first attempt looked like a stalled ledger, but both ledgers had upgraded and were running. Its one 4-core load machine was
saturated by the wallets, and the tracker waits for them. Six 8-core machines carried the same load.
A run with 1,000 wallets a second per machine collapsed for a similar reason: 49,000 sockets in TIME_WAIT, with 16,384 ports.
