# Results first, among simulated wallets

## Problem

`wallets_10k` had a median of 9.1 s against a floor of 8.0 s. A profile in steps of 50 ms showed where a burst's CPU time goes. While the gateways pushed a block's results, the pushes got about 15% of the machine, and
reading and verifying them under 30%. The rest went to balance reads of wallets that already had their results, to new transfers, and to validators.

Two properties of the harness caused that, and neither exists for real wallets, which have a processor each:

- The limit on open files spreads 130,000 online wallets over 33 processes, and the new ones over about eight. Linux gives each process the same share. A gateway then gets about half a core of a saturated machine, which is less than its average need.
- Within a process, each wallet's balance read runs before the next wallet's result.

## Options

The runs have 4,200 online and 1,050 new wallets/s for 36 s, six gateways and 7+7 validators, on 12 cores of a shared machine. Those cores are about 80% busy, as the machine is at full size.
The host's speed varied, so each row has the CPU time of its run. Each line is one run, and each latency is the worse of the two directions.

| Variant | µs per transfer | p50, s | p99, s | Maximum, s |
|---|---|---|---|---|
| Neither | 1,889 | 8.94 | 14.26 | 14.98 |
| Neither | 1,896 | 9.31 | 15.12 | 16.85 |
| Niceness 4 for wallets | 1,895 | 8.98 | 14.51 | 15.87 |
| Other work waits for results, and is then released all at once | 1,767 | 8.82 | 14.30 | 15.55 |
| Both, with niceness 10, under a profiler | 1,968 | 8.77 | 14.68 | 16.82 |
| Both, with niceness 4 | 1,727 | 8.60 | 14.27 | 14.86 |
| Both, with niceness 4 | 1,848 | 8.84 | 14.76 | 17.74 |
| **Niceness 4, and other work is released 32 wallets at a time** | 1,768 | 8.59 | 14.15 | 14.66 |
| The same, while a full test run used the machine's other cores | 2,051 | 8.95 | 14.71 | 16.62 |

Neither change does much alone. Without the niceness, the gateways push so slowly that no process of wallets has a backlog to order. Without the order, the wallets spend the gained time on balance reads.
Releasing all delayed work at once moved it into the second burst, 2 s later, where it held up results for up to 3 s. Lowering only the online wallets' priority was worse than no change (p50 8.70 s against 8.49 s, at 4,000 wallets/s): the new wallets took their time.

## Decision

The variant in bold. Its gain is about 0.2 s of the median if runs of similar CPU time are compared, but the runs are too few and too uneven to prove that. **It is a gain of the measurement, and not of the product:** no server and no SDK call became faster. It removes part of the delay that simulated wallets cause each other. All work is still done, a late start counts toward
the latency, and a process never idles while it holds work back. The gateways do see the balance reads of a burst more evenly than real wallets would send them.

The niceness applies only if the online wallets need more than one process per two cores. Hostile customers could otherwise starve a few processes of wallets, which was not measured.

Not built: a gateway that holds new work for a fixed time after each block. It would delay real wallets' signing and balances for the sake of a benchmark in which they share its machine.
