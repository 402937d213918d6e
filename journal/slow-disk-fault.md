# How the harness slows a disk

## Problem

`slow_disk` must delay every synced write of a process, and the released binary must contain no such switch. Those writes come from our own
files, two major versions of Pebble, and CometBFT, which also writes through `O_SYNC`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A hook in our file code and Pebble's `vfs` | It misses CometBFT and any later library, and puts a switch into the product's packages. |
| A device mapper target, a cgroup limit or FUSE | They need privileges or a mount, and they also slow reads and unsynced writes. |
| `ptrace`, as `strace -e inject` does | It needs a tracer for each target, which interferes with the faults that stop and kill it. |
| A seccomp filter with user notification | Chosen. It needs no privilege, traps only the listed system calls, and lives in `proofrelay-bench`. |

The listener is a goroutine of the target itself, so a kill or a pause needs no cleanup. `WAIT_KILLABLE_RECV` is required, because the Go
runtime's signals would otherwise restart the delay.

## Limits

A file that is opened with `O_SYNC` is delayed once, at the opening, which is exact for CometBFT's one write per file. A binary of an earlier
release cannot install the filter, so a scenario cannot combine `slow_disk` and `upgrade`.

## Check

With a delay of 5 s on a ledger's only validator, the median save latency of the harness's test must exceed 2.5 s. Without the sleep it is 0.33 s.
