# Durable files

## Problem

Pebble could lose its manifest in a power loss, because of a missing directory sync. Every other durable file was reviewed for the same
class of bug, from the code and from an `strace` of a validator's first start. The model is that a directory entry is durable only once
its directory is synced. No power was cut for this review.

| File | Finding | Action |
|---|---|---|
| Consensus log | CometBFT rotates without a directory sync. The new head, and with it the round and the lock, could vanish. | The directory is synced before a vote if its listing has changed, and after segments are removed at a start. |
| Consensus log | A zero-filled tail is discarded. | Test added. |
| CometBFT's database | It opens through the store's fix, but uses an older Pebble format. | Test added: a power loss before every write of its creation, and a second one during recovery. |
| Data directory | Pebble syncs only the closest existing ancestor, so a first start that was killed could leave an unsynced one. | Created and synced one level at a time. |
| Devnet | The directories of keys and configurations were not synced. | The same. |
| Exchange database | bbolt refuses a file whose first write was cut off (reproduced), and syncs no directory. Losing the file would pay every withdrawal again. | Created under a temporary name and linked; the directory is synced at every start. |
| Signing state | The file and its directory are synced at every start. A torn first write gives a new, empty state. | Test added. |
| Genesis, configurations, proposals | Synced, and replaced atomically. | None. |
| Key files, signed transactions | Synced before the command reports them. An interrupted command can leave a partial file, which the user deletes. | None. A link would fail on FAT drives, and a temporary file could leave a second copy of a secret. |
| Deposit cursors | The product stores none. The exchange keeps its own in the transaction that credits the deposit. | None. |
