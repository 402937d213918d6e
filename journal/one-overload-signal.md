# One overload signal

## Problem

Release 0.2.0 admitted the minimum of ten rates, with 43 constants. Its CPU controller cut the rate to 40% of the estimated capacity after 4 s above 85%
utilization. At 100,000/s on one machine the client's retries then queued, and p99 was 28 and 86 s.

## Three designs

| Design | Limits | Commit |
|---|---|---|
| Ten rates | the ledger's and the operator's rate, fill, draining, CPU, disk, network, the peers' announcements, their compensation, and the block delay | `d6e6641` |
| Delay only | the ledger's and the operator's rate, and the time from a slot to its commit. The pool holds one block at that rate. | this entry's, with `WriteDiskProbe` and `SendPadding` unset |
| Delay and bandwidth | Delay only, under a ceiling from the highest measured bandwidth of the disk and of the network | this entry's |

The delay until a quorum holds a bundle was not built. [overload-control.md](overload-control.md) and [bandwidth-limits.md](bandwidth-limits.md) show that no
queue exists before the block at twice the rate at which blocks are on time.

## Comparison

One run each, with the IFMA verifier. Each of seven 4-core machines ran one validator of each ledger. The load came from Kestrel for 48 s, then from Osprey
for 48 s, and dropped refused transfers. A pair is p99 from Kestrel / from Osprey.

| Limit, offered per second | Ten rates | Delay only |
|---|---|---|
| One core for both validators, 40,000 | 16.21 / 17.31 s, 32,000/s saved | 18.40 / 16.97 s, 34,000/s |
| 12 MiB/s of disk, 16,000 | 14.40 / 14.27 s, 6,300/s | 16.63 / 15.65 s, 15,000/s |
| 100 Mbit/s, 16,000 | 14.52 / 14.68 s, 6,000/s (from [bandwidth-limits.md](bandwidth-limits.md)) | 15.13 / 17.48 s, 16,000/s |
| 100 Mbit/s, 40,000 | not run | 24.62 / 32.99 s, 20,000/s |

- The CPU controller gains about a second in one direction and nothing in the other, and it caused the regression. It is deleted, with the announcements and the compensation.
- The guess that a window of one block would also contain a slow link was wrong. Osprey's first block holds 12 s of load before any signal exists, and its
  deliveries then spread over several Kestrel blocks, none of which is late. Users would notice 33 s, so the two bandwidth measurements stay.
- They are now a ceiling that only rises. That removes the correction for probes that the load disturbs, the lifetimes and the choice of a moment in the slot.
- The capacity of one block replaces the fill rate and the draining rate.

## The target delay

The runs above aimed at 750 ms from slot to commit, to bring saved transfers under 15 s. That repeated the mistake in [overload-collapse.md](overload-collapse.md).
On 4-core machines that were half idle, Osprey's blocks of `growth_channels` took 1.06 s on average, and the limit fell to 13,000/s of the 20,000/s offered. One of two load
machines had 147,000 rejected transfers after 11 minutes. The target is 1 s again. With it, 8-core machines saved all 60 million; the 4-core run was not repeated.

The chosen design was not itself run under the disk and network limits, or on a burst from idle.

## The chosen design at twice the sustainable rate

The target is that saved transfers finish within 15 s, at 85% of the sustainable rate or more. 7+7 validators ran on one machine, from idle, for 36 s each way.
Each pair of validators had one core without IFMA, or a network namespace with 100 Mbit/s each way. Each row is one run. Machine A was otherwise idle, and B was shared.

| Limit | Offered per second | Machine | Saved per second | p99 (s) |
|---|---|---|---|---|
| CPU | 20,000 | A | 20,000 | 14.81 / 14.64 |
| CPU | 40,000 | A | 33,800 | **16.25 / 15.15** |
| CPU | 40,000 | B | 35,900 | **15.66** / 14.95 |
| CPU, with a signature backlog of 8,192 | 40,000 | B | 32,800 | **15.46** / 14.85 |
| Network | 8,000 | A, B | 6,100, 6,200 | **15.81** / 14.46, and 14.78 / 14.59 |
| Network | 12,000 | A, B | 6,600, 6,400 | 14.82 / 14.64, and **15.28** / 14.79 |
| Network | 16,000 | A | 6,900 | **15.28 / 15.40** |
| Network, measuring only once, with that backlog | 8,000, 12,000 | B | 5,900, 6,400 | **15.57** / 14.52, and **15.16** / 14.60 |

A CPU run at 30,000/s was interrupted before its report. Taking 20,000/s and 6,000/s as sustainable, the rate is met, and **the latency is missed by up to 1.25 s**.

- The floor leaves 1.12 s for Osprey's commit and the client's download together. Under the CPU limit the commit alone took up to 1.2 s, about the signal's target, so the
  signal hardly acted: the signature backlog and the pool's capacity caused 97% of the refusals on B. Meeting 15 s needs the lower target that refused sustainable rates above.
- A quarter of the backlog gains 0.1 to 0.2 s and saves 9% fewer transfers. It was dropped.
- The guess that repeated probes cause the network's misses was wrong. Commits took at most 0.4 s, but the client needed up to 2.1 s to download an Osprey block through a validator's link.
