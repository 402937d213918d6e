# Measuring independent wallets

## Problem

The headline of release 0.1.0, p99 14.2 s, came from one client that batched its submissions and followed whole blocks.
Customers send one transfer each and wait for their own credit. The harness had to measure that without helping the
wallets, and still check every outcome against the blocks.

## What the design of 0.1.0 gives

Wallet mode was built first, and run before the new SDK, the gateway and version 2: on validators alone, at protocol
version 1, with the SDK logic of 0.1.0. Each run sent for 12 s, half in each direction. Two ran at a time on a shared
32-core machine, once each, so the CPU figures are rough.

| Validators | Wallets/s | Wallets | Requests | kB | Connections | Validator CPU s (Kestrel mean) | Peak MB | Wallets' CPU s | Worst p99 s |
|---|---|---|---|---|---|---|---|---|---|
| 21+21 | 4 | 44 | 389 | 389 | 46.7 | 5.7 | 192 | 8 | 14.07 |
| 4+4 | 10 | 130 | 100 | 54 | 8.2 | 3.0 | 112 | 5 | 13.99 |
| 4+4 | 50 | 610 | 98 | 72 | 8.7 | 5.9 | 178 | 20 | 14.00 |
| 4+4 | 200 | 2,446 | 91 | 131 | 8.5 | 13.6 | 466 | 76 | 14.03 |

Requests, bytes and connections are per wallet. From 10/s to 200/s, each further wallet costs every validator 4.6 ms,
which is 14 cores per validator at 3,000/s. Bytes grow with the rate, because a wallet downloads its whole batch.
Latency is at the floor while the CPU lasts.

## Decisions

The alternatives below were rejected by argument, not built.

**Who signs.** The harness could sign and hand bytes to the wallet, which would hide the tip requests of `SignTransfer`.
So the wallet signs. The tracker builds the expected packet from the job, and takes only the timeout height from the
signature, so an SDK that signed another amount would be caught.

**How the tracker learns the ID.** An executed transfer that the tracker does not know is a violation, so the ID must
arrive before its block. Waiting for an acknowledgement would add the harness's lock contention to the wallet's latency.
Instead a worker queues the signature before it submits, and the tracker sends a barrier through every worker's pipe
before it consumes a block.

**Processes.** 3,000 wallets/s wait up to 14 s, which is 42,000 sockets against 20,000 open files per process. An outage
multiplies that, so no count fixed from the rate is safe. The pool keeps one spare worker and starts more as wallets
accumulate. The 200/s run above grew from two to three.

**Ports.** Each wallet has its own address in 127.0.0.0/8, as quotas per address need. A plain `bind` to port 0 takes a
port away from every outbound connection of the machine for the 60 s of TIME_WAIT, and 28,232 ports last for 470
connections a second. `IP_BIND_ADDRESS_NO_PORT` leaves the choice to `connect`, which needs only a unique 4-tuple.

**Partitions.** TCP proxies would cost two more descriptors per wallet, and show the gateway one address for all. The
faults' times are known in advance, so each wallet's connection stalls by that schedule. One difference from packet loss
remains: closing a stalled connection reaches the server at once.

**Retries.** The manual says that `ErrUnavailable` may be retried, so a wallet does, once a second, with its latency
running. `wallet.retried` reports how many did, so that a refusal cannot hide in a passing run.

**Failures.** A verified result that differs from the blocks is a violation of P5 and fails any run. An error, no result, a
rejection of a transfer that was then executed, or a balance older than the credit counts in `wallet.failed`.

## Customers

A customer's rate is its total over both ledgers. It follows blocks from a second address: with its own quota exhausted
it would lose the tip, and send transactions that are cheap to refuse. `expiring` finds the lowest admitted timeout by
raising it after each `timeout_passed`, so it stays hostile if admission changes.

## The audit in version 2

Streams and channels are followed separately. Every fee and deposit passes through the summary's held fees, so one
conservation rule per denom and block covers the fee split, deposits and settlement fees. On its first run, the property
test over histories with upgrades and recoveries found that version 1 blocks charged a channel deposit. The audit takes
750 ns per transfer (`BenchmarkChecker`, shared machine), which is a quarter of one core at 300,000/s. Each checker has its
own goroutine, and latency is taken before any of them sees the block.

One rule is weaker on pruned history: a refund of a batch that was sent before the first audited block no longer names its
channel. An early refund on an older channel of that stream then counts as unchecked.

## First runs on version 2

Single short runs on a shared machine, before the gateway and the mempool were tuned. They show that the harness works,
and are not the product's figures.

| Run | Result |
|---|---|
| 500 wallets/s, 7+7, 4 gateways | none failed; 5.0 requests, 14.8 kB, 7.1 ms of gateway CPU each; p99 14.0 s |
| 3,000 wallets/s, the same | none of 72,118 failed; 44,402 at once in 13 processes; 8.3 requests, 23.5 kB, 3.3 ms; p99 17.4 s |
| Rolling upgrade from 0.1.0, 4+4, 1,000/s, activations 24 s apart | all 89,821 credited; refusals for 14 s on Kestrel and 24 s on Osprey |

What failed: `slow_upload` and `heavy_reads` cloned the SDK's transport by a type assertion, and panicked once that type
changed. No test ran them as processes. They now build their own transport, and one does.

## Sites, cuts and TLS on one machine

Missed slots first showed between three sites, and no run had used TLS. Both had to be reproducible without root.

| Way to delay a link | Verdict |
|---|---|
| `tc netem`, or network namespaces | Not built: they need root. |
| A delaying dialer inside the product | Not built: test code would ship, and CometBFT dials by itself. |
| Sleep after each `Read` | Not built: a 10 kB answer read through a 4 kB buffer would be delayed three times. |
| A queue that stamps bytes on arrival, and has a goroutine only while it holds any | Chosen. A test shows that 1 MB is echoed in exactly one round trip. |

The product's processes reach that queue through a TCP proxy, and wallets wrap their own sockets, for the reasons under
Partitions. An outage is a schedule that the scenario determines, so one implementation replaced the two for partitions and also
gives `cut`. A link with no delay and no outage has no proxy; before, one partition proxied all of them. With 7+7 validators in
three sites, the harness process used 17 s of CPU in a minute on a busy machine, proxies included. Two differences from a real
network remain: there is no slow start, and a dead process behind a proxy closes a connection instead of refusing it.

`missed_slots` needs the slot of a block. The first guess, the slot of the header's time, is wrong by one: that time belongs to the
previous block's votes. A block's slot is the first one after it. A late round therefore costs latency, but is no missed slot.

A faulty gateway ran out of file descriptors beside abusive customers. Its proxy had no limit on its clients' connections or on
its own to the gateway behind it, and now has both. It serves the wallet socket by Connect calls over shared connections, because
proxying the socket would cost three descriptors per wallet.

## What a simulated wallet costs

One CPU profile of 12,183 new TLS wallets at 500/s, on a busy machine: 4.6 ms each in the workers, and 0.3 ms in the harness process.
The two TLS handshakes are 38% of the workers' time, of which the certificate chain is 6 points; system calls are 14%, and garbage
collection 7%. A self-signed certificate, session resumption or a cheaper key exchange would each measure something else, so none
was used. The only waste was that each wallet read and parsed the root certificate, which was removed before this profile.

Wallets that share too little CPU repeat their own timed-out handshakes. Letting a worker start only 32 wallets per turn of its run queue was
tried once, at 500/s with the whole network on three cores of a busy machine. It saved 4,212 of 35,912 transfers, against 1,002 of 35,999 without
it, and delayed some starts by 187 s. Both runs collapsed, so it was not kept. On separate machines a new TLS wallet cost 5.8 ms, and one of two
8-core load machines saturated after an Osprey block at 710/s.
