# A separate peer mesh, and how bodies are found

## Problem

Compact blocks name bodies by digest. A validator must be able to fetch a body while it replays or
syncs blocks, which is before the consensus engine's switch runs, and the signer rule needs tip
queries at that time too. At 100,000 transfers/s bundles are about 20 MB/s, and must delay neither
votes nor relay announcements.

## Options

These were decided by reasoning and tests. Only the chosen designs were built, so there are no
comparative figures.

| Question | Rejected | Chosen |
|---|---|---|
| Transport | A CometBFT reactor: it is unavailable during replay, and shares one TCP stream with the votes. | TLS 1.3 from the standard library, pinned to the validator keys. |
| Small messages behind bulk data | Chunked frames with priorities on one connection: more code, and the kernel's send buffer still holds megabytes ahead of the small frame. | Three connections per pair. A handler may then block its own connection, which is the mempool's backpressure. |
| Both ends dial at once | A tie-break by key: after a power loss the dead connection wins until its idle timeout. | Keep both, and send on the newest. |
| Lifetime of a prepared body | Reference counts, or an LRU by bytes. The owners are two pools, any number of proposals and a fetch in progress, so a missed release leaks, and an LRU must be as large as a full pool. | Weak pointers. The cache finds exactly the bodies that something else holds. |
| A proposal names a bundle that is still being verified | Fetch and verify it again. | The cache holds the pending verification, and the proposal waits for it. |

A body read from the store is verified again for a proposal. Trusting the store looked like a free
gain, but it holds batch bodies under the same kind of digest, so bytes that parse as both kinds would
have skipped the signature check.

## Result

In a run at 30,000 transfers/s on 7 validators with compact blocks, one validator's counters showed
898 of 898 bodies found in memory, and 720,052 signatures verified for 720,052 transfers. Resolving a
block took 1.0 ms on average (p99 4.0 ms), and the sync before the prevote 1.9 ms (p99 11.3 ms), with
up to 360,000 transfers in a block.
