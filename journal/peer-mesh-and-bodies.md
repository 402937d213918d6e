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

## Own framing against HTTP/2, yamux and QUIC

A review asked whether a library should replace the hand-written framing. A throwaway benchmark sent 200 kB messages one way as fast as
possible, with a small request every 2 ms beside them. Both ends ran in one process on loopback with TLS 1.3, on a shared 32-core machine with a
load average near 40. The ranges are of three alternating 2 s runs. Each library used one connection with default settings, except for a 4 MiB yamux window.

| Transport | GB/s | Core-seconds per GB | Small request, p50 |
|---|---|---|---|
| The mesh, three connections | 0.61 to 0.71 | 2.7 to 4.9 | 0.33 to 0.47 ms |
| yamux 0.1.2 | 0.50 to 0.60 | 2.8 to 3.4 | 0.88 to 1.36 ms |
| HTTP/2 of `net/http` | 0.39 to 0.42 | 3.7 to 6.5 | 2.4 to 3.1 ms |
| quic-go 0.60.0 | 0.19 to 0.25 | 10.0 to 10.5 | 1.2 to 1.5 ms |

The mesh stays. yamux is level with it in CPU, but would replace only `frame.go` and part of `connection.go`: key pinning, redialing, size
limits per type and queues that drop instead of blocking remain ours. HTTP/2 cannot send a request from the accepting end, which a validator
behind NAT needs. QUIC costs three times the CPU and needs new firewall rules. Any change would also need both transports during a rolling upgrade.
