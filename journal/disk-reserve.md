# Keep all history, and stop payments before the disks are full

## Problem

An independent tester (a model) noted that validators pruned after seven days although no other copy had to exist. Without pruning, all disks of a ledger grow at one rate, and a validator
exits when its disk is full. The safer default would thus have ended in a halt.

## The setting

The generator of 0.3.0 wrote `history_retention = '168h0m0s'` into every file, so the key's presence shows no choice.

| Option | Result |
|---|---|
| Change only the default | Every existing network would keep deleting. |
| Ignore exactly 168 hours | One value would behave unlike all others, and no setting would say that history is lost. |
| Refuse to start | An upgrade would stop validators. |
| Require `allow_history_loss` too, and warn without it | Chosen. An operator who chose a short retention for a small disk must add the key. The alerts and the reserve cover one who does not. |

Gateways and the explorer already kept everything by default. A validator that has pruned now reports those heights as missing for good, so `HistoryGap` ignores a gap that all validators share.

## The reserve

These options were compared by reasoning. None but the last was built.

| Option | Result |
|---|---|
| Refuse only local submissions | While one validator has space, clients fail over to it, and its bundles fill the others' disks. |
| Also leave peers' bundles out of own proposals | Voters reject a proposal that omits what they have pooled. The proposer loses its round, and stores the next proposer's block anyway. |
| Vote against blocks with payments | That is the halt. |
| Report to peers, and stop the whole ledger's payments at a third of the power | Chosen. A third is the least power whose loss halts the ledger, and more than Byzantine validators have. |

Pools ignore peers' bundles only 5 s after submissions stop. Views of the shortage differ by up to a sample, and in that time an honest proposer would omit what an honest voter expects.

## Limits

The other ledger keeps accepting transfers, and their delivery uses this ledger's reserve. A Byzantine proposer could still fill its own blocks, until [a later fix](bugs/proposer-fills-disks-during-shortage.md). Validators of 0.3.0 neither report nor refuse.
The tests inject the free space. A later run on a real file system showed that [a backlog outgrew the reserve](bugs/backlog-outgrows-disk-reserve.md).
