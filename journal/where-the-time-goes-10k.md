# Where the time goes at 10,000 wallets/s

**Run.** `scenarios/wallets_10k.json`: 8,000 online and 2,000 new TLS wallets a second for 72 s, 7+7 validators, twelve gateways and eight relayers, all on one otherwise idle 32-core AMD EPYC virtual machine.
A "machine" below is therefore a process. Commit 9bb8dd74 alternated with release 0.3.0 three times. The release saturated in each run, and its harness had seen no credit when it was stopped after 130 s.

**The first of the three runs collapsed.** The host withheld 8.8% of the CPU time in it. The machine then stayed fully busy, also once it had its processors back, and 12,500 transfers were unfinished when the run was stopped 107 s after the load.
The other two runs, with 1.7 and 5.7% withheld, finished every wallet, and give the figures below.

**Limit.** The slots allow p50 8.0 s, p90 12.8 s and p99 13.88 s. The 32 cores allow 3.2 ms of CPU time per transfer for all processes together. Results do not arrive evenly, though. Each 12 s, 60,000 arrive at Osprey's
slot, and 60,000 more 2 s later. A p50 of 8.6 s needs each burst done within about a second, which is 0.5 ms per result with the whole machine.

| Seconds from the scheduled submit, two runs | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| Limit, saved on Kestrel | 1.0 | 1.8 | 1.98 | 2 |
| Saved on Kestrel | 1.44, 1.50 | 2.55, 2.68 | 3.43, 4.13 | 6.8, 7.1 |
| Limit, saved on Osprey | 6.0 | 10.8 | 11.88 | 12 |
| Saved on Osprey | 6.68, 6.70 | 11.46, 11.50 | 12.59, 12.65 | 13.0, 13.1 |
| **Limit, credit verified** | **8.0** | **12.8** | **13.88** | **14** |
| Credit verified, from Kestrel | 8.99, 9.03 | 13.35, 13.34 | 14.39, 14.37 | 16.3, 15.4 |
| Credit verified, from Osprey | 9.16, 9.11 | 13.52, 13.43 | 14.69, 14.55 | 17.1, 16.0 |

**What the machine did** during the load, for all requests: programs 58%, the kernel 17%, the disk 0%, and idle 20 to 23%. It was saturated for about 5 s after each Osprey slot, and 55 to 67% busy with signing and submitting for the other 7 s.
In one run, 3,259 wallets had to repeat a call. Network time was not measured separately.

| CPU time per transfer, µs | Wallets | Gateways | Validators | Harness | Relayers |
|---|---|---|---|---|---|
| These runs | 1,220, 1,241 | 808, 813 | 510, 513 | 35, 36 | 17, 16 |
| Commit 70cbd1ea, before the last savings; three runs of 36 s with p99 17.7 to 20.9 s | 1,613 to 1,777 | 1,139 to 1,255 | 545 to 589 | 36 to 38 | 18 to 19 |

**Why the last were last.** Three of the four slowest wallets came from Osprey, started at one of its slots, and so had the longest wait that the slots allow. Their credit is in the second burst, which arrives while the first is still being served.
Kestrel committed it 0.5 to 0.8 s after its slot, and the wallet verified it 1.5 to 2.3 s later. The fourth took 6.5 s to get its tips during a burst, and also verified 2.4 s after its credit.

**What stands in the way.** The machines were busy, so each needs less to do. The margin is also too small: a few seconds of withheld CPU time turn into hedged handshakes, from which one run did not recover.
The profiles are flat, except for TLS, which is 40% of a new wallet and 17% of the gateways.

| Lever | Estimated share of the machine | Decision |
|---|---|---|
| X25519 instead of Go's hybrid key exchange | 5% | Not taken, because it is weaker than release 0.3.0. |
| Sharing the check of the certificate chain among one process's wallets | 2% | Taken later, as a check of an identical signature. It helps only the harness. |
| No tips for an online wallet that has recent ones | Up to a fifth of an online transfer | Not taken. The check for a paused denom and the fee estimate would be stale. |
| Holding new work at the gateway for 650 ms per burst, so that wallets verify first | None; it reorders | Not built. It would delay real wallets. The harness now [orders its own wallets' work](results-first-in-the-harness.md). |
| Later probes for a wallet whose own process or gateway is slow, or that has waited through an outage | Only in an overload | [Taken later](slow-wallets-blame-gateways.md). |

## The attempt to save a third

The aim was a third less CPU time per transfer, and the result is about a tenth. The runs had 2,500 or 4,000 wallets/s, four gateways and 7+7 validators, on 12 cores of a shared Intel machine.
This profile of commit eea56efa includes the kernel and the runtime's monitor thread, which Go's own profiler omits.

| Share of the role's CPU time, % | Online wallets | New wallets | Gateways | Validators |
|---|---|---|---|---|
| The role's share of the total | 30 | 23 | 28 | 18 |
| TLS handshakes | 0 | about 35 | 18 | 0 |
| Keys, and signatures of transactions and receipts | 9 | 4 | 4 | 15 |
| Allocation, collection and page faults | 21 | 18 | 13 | 12 |
| The scheduler and its monitor thread | 12 | 13 | 12 | 24 |
| Other system calls | 9 | 7 | 13 | 7 |

Cryptography and system calls are the floor of this design: about a fifth of an online wallet, half of a new one, a third of a gateway and a fifth of a validator. The rest is spread over hundreds of functions, few of which reach 2%.

Runs on that machine differ by more than most changes gain. Each variant therefore ran in some of a role's processes, beside unchanged ones in the same run. The table has the ratio of their CPU time, from one run each.
Equal processes of online wallets agree within 3%. Gateways and validators have unequal loads, so a difference below about 10% means nothing for them.

| Change | Online wallets | New wallets | Gateways | Kept |
|---|---|---|---|---|
| [Huge pages](huge-pages-for-wallets.md) | 0.97 | 0.89 | 1.03 | For simulated wallets only |
| Profile-guided optimization | 1.06 | 1.06 | 1.13 | No. Fewer processes shared that binary's pages, which may have hidden a gain. |
| `GOGC` of 400 | 1.00 | 0.97 | | No |
| No shrinking of stacks | 0.98 | 0.93 | | No |
| The harness's sockets on the gateway's event loop, with a raw system call for the boot clock | 0.96 | 1.02 | | Only the system call. The loop also delays each message by up to 6 ms. |
| **All that was kept** | **0.94** | **0.85** | **0.92** | |

The last row also has the shared check of the certificate, a search for the confirmed validator set that allocates nothing, and no estimate of the memory of small messages. In the profile, they were 4 to 8% of a new wallet,
2% and 2% of an online one. They were not run by themselves. Validators with 5 threads instead of 32 took 0.94 of the time, which is within the noise, so the harness does not limit them.

Not tried: generated protobuf decoders (5% of an online wallet), and a query for tips without its two goroutines (about 8%).

**Bytes.** `wallet_cost_online` moved 8,160 bytes per wallet. With the parameters in the socket's header slots and no unproven balances it moved 8,005, and with the tips' validator hashes in them too, 7,833.
Its gateway CPU time was not compared with release 0.3.0 again.

**Idle memory.** With huge pages, two gateways with 15,000 idle TLS wallets each had grown by 9.3 to 12.2 kB per wallet, from 12 to 60 s after the last handshake. Until the first release of the heap's headroom it was 23 to 26 kB.

## At full size after these changes

Each row is one run on the idle 32-core machine. The wait for the host includes one other scenario that followed. Release 0.3.0 was not run again.

| Commit | Wait for the host, s | p50, p99, maximum s, worse direction | Retried | Wallets, gateways, validators, µs per transfer |
|---|---|---|---|---|
| 531e92b1: [timers that allow for the run queue](slow-wallets-blame-gateways.md), and the longer accept queue | 73 | 8.87, 14.34, 16.5 | 0 | 1,203, 811, 508 |
| | 11 | 8.83, 14.40, 15.9 | 0 | 1,197, 785, 506 |
| | 7 | 8.92, 14.38, 16.2 | 0 | 1,206, 795, 509 |
| 099e0a1f: also the savings above, and the harness's ordering | 24 | 8.70, 14.24, 15.7 | 0 | 1,063, 752, 499 |
| | 768 | 9.46, 16.91, 40.9 | 4,105 | 1,233, 834, 535 |
| | 1,778 | Stopped 67 s after the load, with 690,362 of 720,174 credited | | |

The second commit still had huge pages in the gateways, and a pacer for congested links that was later reverted. On a quiet host the p99 is met, and the p50 is 0.1 s short.
The load takes about three quarters of the machine, so a host that withholds a quarter leaves no margin. The wallets that are then refused back off for up to 32 s.

## After a halt

`scenarios/halt_with_crowd.json` ran likewise, on commit df01cced. The new crowd had p99 42.2, 24.8 and 19.4 s, against a target of 17 s, at 4.0 to 5.1 requests per wallet. The host withheld about 12%, 6% and 0.3% of the CPU time.
No wallet failed. Release 0.3.0 did not finish two runs within 300 s, and had 89.0 s and 13.8 requests in the third. That commit lacks [a later fix of the pools](halt-read-as-overload.md).

On commit 531e92b1 the crowd had p99 17.29, 14.43 and 14.04 s, at 3.7 to 3.9 requests per wallet.
