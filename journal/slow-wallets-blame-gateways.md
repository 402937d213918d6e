# Slow wallets took their own delay for silent gateways

## Problem

One of three runs of `wallets_10k` collapsed after the host withheld 9% of the CPU time, and did not recover. The crowd of `halt_with_crowd` had a p99 of 19 to 42 s.
The suspected cause of both was the handshakes of late wallets, but nothing had counted them.

A scratch build counted every dial, hedge and probe per second, with its stage. It also measured how long `runtime.Gosched` takes in each wallet process, which is the
delay of its run queue. All runs below had 12 cores of a shared machine and 4+4 validators, and each row is one run.

**Overload.** At 8,000 wallets/s, four fifths of them online, the load needs 1,600 dials a second. Four seconds after the first Osprey block there were 10,000, and later 21,000.
The wallet processes' run queues were 2 to 6 s long, and the gateways used less than a third of the CPU time. So the answers lay unread in the wallets' own sockets while their
timers fired. Each hedge is a TLS handshake, which costs more than a whole online transfer. The retry budget does not help, because every wallet has its own, and its first hedge is free.

**After a halt.** In the 4 s after the first full block, 31,000 of 33,000 stranded wallets started a probe. Their evidence had expired 0.75 to 1.5 s after the slot, while the gateways were
still pushing the results of 48 s.

## Options

| Option | Assessment |
|---|---|
| Probe only at the age of 14.75 s | Not built. It bounds the probes by the arrival rate, but lets a withholding gateway delay each of its wallets to that age. |
| Ping the primary first, and wait if the pong is slow | Not built. A withholding gateway can delay its pongs too. |
| A hedge budget for the whole process | Not built. One silent gateway would use it up, and simulated wallets may share no state. |
| Postpone by the timer's own lateness | Not built. The runtime runs a timer's goroutine ahead of those that wait in its global queue, where the readers of sockets are. |
| Postpone by a multiple of the run queue's delay | Chosen, in `internal/runqueue`. An idle process is unaffected, and no endpoint controls the signal. The multiple, 16, was not tuned. |
| Tolerate an eighth of the outage that evidence has shown | Chosen. The backlog grows with the outage. It also helps wallets on their own machines, whose run queues are empty. |

The TypeScript client has the second rule, but not the first. Its waits share one connection per gateway, so a probe is one message and not a handshake.

The first version of the outage rule took the stall from the operators' signed times. A shared case then failed, in which one operator's clock is ahead and so lengthened the tolerance.
The stall now ends at the wallet's own time at the latest.

## Results

8,000 wallets/s for 30 s, which is above the capacity of these cores:

| Code | p50, p99 s | p99 of online wallets | Requests, connections per wallet | Wallet CPU per transfer | Unfinished 45 s after the load |
|---|---|---|---|---|---|
| Ordinary timers | 16.8, 50.2 | 23.5 | 5.78, 1.44 | 1.75 ms | 465 |
| Timers that allow for the run queue | 13.6, 45.4 | 18.7 | 4.24, 1.34 | 1.53 ms | 131 |
| The same with the shorter accept queue, ten minutes earlier | 12.5, 24.2 | 16.5 | 3.85, 1.01 | 1.16 ms | 0 |

The first two rows ran back to back, and differ only in the timers. The other load of the machine varied, so the last two rows do not show whether the longer accept queue, described below,
costs anything in a lasting overload. The tail is of new wallets, which gateways refuse and which then back off. At 5,500 wallets/s the p99 was 14.04 s, and no wallet started a probe.

Osprey halts for 48 s, with 640 stranded wallets and 28,000 batched transfers a second. A crowd of 1,600 wallets a second follows the repair.

| Changes, cumulative | The crowd's p99, maximum s | Requests, connections per wallet | Wallets that repeated a call |
|---|---|---|---|
| None | 22.3, 34.6 | 5.04, 1.77 | 8,298 |
| Both rules | 18.8, 30.9 | 4.14, 1.44 | 8,516 |
| An accept queue of up to 4,096 connections | 14.2, 14.8 | 3.82, 1.17 | 568 |

The two rules were not measured each by itself here. They ended the stranded wallets' probes, but the crowd was still refused, so the probes had been only half of the cause.
The accept queue let a connection wait 4 s through a burst, yet held only 512, which is about one second of one gateway's arrivals. Its first overflow then switched the listener
to its overload rule for 15 s. The queue now also uses the descriptors that open connections leave free. In the second run the ledger resumed 5 s later than in the other two.
