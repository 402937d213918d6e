# Bounded blocks and execution during the slot

## Limits

A version 1 block could hold 384 MiB of skipped transactions for free, and 1.5 million new channels.

| Option | Result |
|---|---|
| One weight per transaction, one limit | Simple, but 5,000 channel openings, whose deposits come back, would fill a block of 80,000. Not built. |
| Totals of bytes and signatures | Transactions with long memos would use up the bytes that plain ones need. Not built. |
| A count, and separate limits for what exceeds a plain payment (chosen) | A flood exhausts only its own resource. The proposer repacks the bundle without those senders. |

Skipped transactions have an allowance of their own, so they take no capacity either. The source cannot see whether a receiver is
new, so each payment counts as one new account, which the count bounds.

`BenchmarkWorstBlockMemory` adds a prepared block's memory to everything that its execution allocates, garbage included. With the
default 40,000/s and 12 s blocks, for dust to new addresses with memos and skipped transactions up to the limits:

| Block | First | Presized events, leaves hashed on the stack | Also doubling the credit queues |
|---|---|---|---|
| 480,000 transfers | 1,031 MB | 909 MB | 909 MB |
| 480,000 sends | 1,765 MB | 1,176 MB | 1,148 MB |
| 1.44 million deliveries, which need three such source blocks | 1,731 MB | 1,731 MB | 1,631 MB |

With the 0.9 GB of a validator at rest, each fits 4 GB. A machine of 2 GB needs a lower `max_transactions_per_second`.

## Cost of execution

`BenchmarkBlock/zipf`: 360,000 transfers over 5 million accounts, `GOMAXPROCS=8`, three alternating runs on a shared machine.

| Stage | Version 1 (0301850) | Version 2 |
|---|---|---|
| Prepare, CPU ns per transfer | 1,059 to 1,171 | 814 to 926 |
| Admit, CPU ns | 805 to 1,032 | 1,104 to 1,281 |
| Send, CPU ns | 2,214 to 2,472 | 3,062 to 3,523 |
| Deliver, CPU ns | 1,191 to 1,315 | 1,170 to 1,296 |
| Send in one call, wall ms | 144 to 163 | 191 to 229 |
| `Finish` alone, wall ms, after 12 steps with `HashChanges` before the last | | 13 to 16 |

The source pays about 1 µs more per transfer. A packet now has its sequence, so it is encoded and hashed during execution and not
on arrival; `entries_root` adds two hashes; and a channel takes two decodings. In exchange, a pooled transfer is one 184-byte value
beside its encoding, with no heap object.

`HashChanges` is a separate call because each one rehashes the top of the balance trie.

`BenchmarkOrderedChannels` (36,000 transfers on 20,000 channels, one run) takes 134 ms to send, of which 56 ms remain for
`Finish`, 76 ms to deliver and 98 ms to acknowledge. Cache misses in the crit-bit trees dominate. Writing channels in key order
and hashing the two trees concurrently together halved `Finish` in one pair of runs under load (143 to 72 ms).
