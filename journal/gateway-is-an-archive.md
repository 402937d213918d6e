# A gateway is an archive with a derived index

## Problem

A gateway kept blocks and index in one database, and copied history block by block from whoever answered. Around that had grown pins, copies of unsettled batches, searches for the ends of
upstream ranges, and state proofs that stood in for pruned blocks. Each decided something from who had answered, and three known issues were left in them. A damaged table lost the blocks too.

## Design

Blocks go to the [archive](../docs/archive.md), and the database holds only keys. A height is indexed while the keys cover it and the archive has it, so neither needs the other to be durable first.
Everything else is pending, and gives one retryable error. [A gateway's history](../docs/gateway-history.md) describes the result.

| Question | Options | Choice |
|---|---|---|
| What does `--retention` mean? | Ignore it, or let it prune only the index: a small gateway would have to hold five years. Drop a segment after verifying it elsewhere: two such gateways can each verify the other's copy and both drop it. Make the gateway a cache that nobody counts as an archive. | The cache. The flag keeps its released meaning, and no validator relies on its copy. |
| How does an old unsettled transfer keep its state? | Pins kept its saving block but not its credit, and needed state proofs. Keeping every block that a retained settlement names chains back without end under steady traffic. | One range, from the oldest transfer that was unsettled at the expiry time. The other ledger keeps the blocks whose light client had reached that height. Using the other ledger's first kept height instead would make each wait for the other. |
| When is a gap from before version 4 final? | After one pass: wrong while the only holder is down. Never: statements near an old gap would fail for ever. | When every upstream has served a manifest without it and has refused the block. It is stored, so a restart during an outage changes nothing. |
| Where do the newest missing blocks come from? | Segments only: an archive lags by up to 30 s, and a validator of 0.3.0 has none. | The last six minutes, and blocks before version 4, also come from the API. |
| When is the old database exported? | Before serving: hours without a gateway for a large one. | In the background, newest first. |

Blocks that a gateway's own retention removed still give `out_of_range`. That is a fact about this gateway, and a 503 there would be retried for ever.

## Measurements

`BenchmarkHistory` with 2.4 million transfers, `GOMAXPROCS=8`, one run on a shared machine. The serving gateway is in the same process.

| Measure | Result |
|---|---|
| Copy from segments, verify and index | 649,000 transfers/s |
| Rebuild of the index from the local archive | 615,000 transfers/s |
| Archive, both ledgers | 171 bytes per transfer |
| Whole directory, with logs | 591 bytes per transfer |

The old copy made 132,000 transfers/s on four busy cores with 600,000 transfers, so the two are not comparable. The run ends before the index needs deep compactions, so a rebuild of billions of transfers is slower; that is not measured.

## What remains

- The copy compresses each block again. Installing a verified segment as it is would save that.
- A new gateway takes only complete copies of a lost block's batch. A copy that a gateway of 0.3.0 made after a partial settlement explains refunds only on that gateway.
- A statement without a start begins after the newest missing block, and names that height. It does not fail while older blocks are pending, because the released API documents that default.
- A gateway with a retention keeps a single old block for good if it never sees one of that block's settlements. Asking the ledger's state would end that, but brings back the pins. At first it deleted all such blocks, and also never indexed them, because indexing stopped at the newest expired block.
- The synthetic ledgers of the tests have no accumulator, so copying by it is tested only on devnets.
- The outline of a block is computed from its bodies. The validator's execution already has those hashes.
