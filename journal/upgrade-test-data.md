# Testing the upgrade on data of release 0.1.0

## Problem

A version 1 network that today's code creates shares today's mistakes. During development, version 1 blocks briefly charged
a channel deposit, which agrees with itself and with no block of 0.1.0.

## Options

| Option | Outcome |
|---|---|
| Build the old commit in CI | Needs the history and old dependencies, and a second full build. |
| Commit its data | Chosen: 0.6 MB for 4+4 validators after SIGKILL. `test/upgrade/generate_version1.sh` rebuilds it. |

Committed data has a date. Afterwards, the default retention would prune its history, so the validators keep everything.
Before it, the last block lies in the future. Go reads the clock through the vDSO, so no preloaded library can shift it, and a
clock setting in the product would be a shipped test hook. On such a machine the test builds the programs with an overlay of
`time.Now`, at the cost of one uncached build. `-clock-offset` forces that path.

## What crashes showed

`devnet up` keeps no record of an upgrade. It derives each step from the files and the ledgers. Designing for a kill at any
point exposed two faults:

- The parent wrote a child's PID after the fork. Killed in between, it would leave a process that holds the lock and has no
  recorded PID. The child now writes it too.
- The first loop submitted an upgrade in every block until version 2 was active. A later upgrade replaces the scheduled one, so
  that would postpone the activation. The loop now waits for the activation height.

## Data of release 0.3.0

`generate_version3.sh` stops the gateway until the validators have pruned, so the archive has blocks that only the gateway
holds, a gap, and unsettled batches that the gateway copied from the state. Upgrading the archives to version 4 showed that `devnet up` proposed
upgrades without an expiry, which version 3 rejects. No earlier test had upgraded from version 3.
