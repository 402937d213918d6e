# Health from evidence, and stores that disagree

## Problem

Readiness was a flag that only a peer's higher answer cleared. A validator without peers stayed ready at height 18 of 138. Separately, a
validator whose `consensus/` or block log had lost heights waited in silence for a newer snapshot, which an idle ledger writes after days.

## Health

| Option | Result |
|---|---|
| One flag, cleared without a quorum | Rejected. A halted ledger would stop serving proofs that are valid and current, and its safety alerts would go silent. |
| Two levels | Chosen. Queries need evidence that the unseen validators are no quorum. Health also needs a quorum and a recent block. Evidence expires after 3 s. |

## Repair

If the consensus store is ahead, its blocks are executed again. Otherwise it restarts from a peer's copy of the ledger's latest block, which
the stored header authenticates. Neither deletes history.

A database that does not open is not replaced automatically, because a full disk or wrong permissions fail in the same call. The error names
the step. `TestDamageToAnyFileIsRepairedOrNamedWithAStep` deletes, overwrites and truncates each kind of file, and follows that step. It found
one case that the store's own tests had missed: a database log that was cut between a block and its history record.

A ledger with a single validator has no peer to repair from. It then warns every minute.
