# Where the time goes at 10,000 wallets/s

**Run.** `scenarios/wallets_10k.json`, cut to 36 s: 8,000 online and 2,000 new TLS wallets a second, 7+7 validators, twelve gateways and eight relayers, all on one 32-core virtual machine.
A "machine" below is therefore a process. The figures are of commit 70cbd1ea on an idle AMD EPYC machine, as ranges of three runs. That commit has the new wallet messages, but not yet the later CPU savings of the gateway and the SDK.

**Limit.** The slots allow p50 8.0 s, p90 12.8 s and p99 13.88 s. The 32 cores allow 3.2 ms of CPU time per transfer for all processes together. Results do not arrive evenly, though. Each 12 s, 60,000 arrive at Osprey's
slot, and 60,000 more 2 s later. A p50 of 8.6 s needs each burst done within about a second, which is 0.5 ms per result with the whole machine.

| Seconds from the scheduled submit | p50 | p99 | Last |
|---|---|---|---|
| **Limit** | **8.0** | **13.88** | **14** |
| Online wallets | 10.1 to 10.8 | 15.2 to 16.8 | 18.3 to 42.0 |
| New wallets | 11.3 to 12.2 | 19.6 to 31.6 | 35.0 to 38.1 |
| At half the rate, on a shared Xeon machine, one run of a later commit | 8.3 to 8.4 | 14.06 | 14.7 |
| At half the rate, one run before the redesign, on that machine while it was idle | 8.6 to 8.9 | 14.05 to 14.25 | 15.4 |

The summaries of these runs did not keep p90. At the full rate, the commit before the redesign did not finish: the harness saw none of 360,000 transfers credited within 84 s, in one run beside compilers.

**What the machine did,** from the kernel's counters for each second:

| Time in the load | Cores busy | Doing |
|---|---|---|
| 0 to 12 s | 58 to 75% | Signing and submitting, with no result yet |
| 12 to about 18 s | 95 to 100% | The first two bursts of results |
| Until 24 s | 65 to 78% | As at the start |
| From 24 s until after the load | 100% | The next bursts, with the handshakes of late wallets. In two runs, gateways refused 2 to 3% of the wallets once. |

| CPU time per transfer, µs | Wallets | Gateways | Validators | Harness | Relayers |
|---|---|---|---|---|---|
| At 10,000/s | 1,613 to 1,777 | 1,139 to 1,255 | 545 to 589 | 36 to 38 | 18 to 19 |
| At 5,000/s on the Xeon machine, later commit | 950 | 732 | 378 | 32 | 17 |
| The same before the redesign, roughly, with the setup | 2,000 | 1,200 | 850 | 470 | 25 |

The ledgers were not the limit. A slot's block was committed after a mean of 86 to 101 ms on Kestrel, and 127 to 185 ms on Osprey. The host withheld 0.2 to 0.6% of the CPU time. Disk and network waits were not measured separately.

**Why the last were last.** In two runs the slowest wallet started within 4 s after the second Osprey slot, and was saved only at 60 s. It missed two 12 s slots, probably because it was refused in the saturation and backed off. In the third it was credited on time, and verified 27 s later.

**What stands in the way.** The machines were busy, so each needs less to do. The profiles are flat, except for TLS, which is 40% of a new wallet and 17% of the gateways.

| Lever | Estimated share of the machine | Decision |
|---|---|---|
| X25519 instead of Go's hybrid key exchange | 5% | Not taken, because it is weaker than release 0.3.0. |
| Sharing the check of the certificate chain among one process's wallets | 2% | Not taken. It helps only the harness. |
| No tips for an online wallet that has recent ones | Up to a fifth of an online transfer | Not taken. The check for a paused denom and the fee estimate would be stale. |
| Holding new work at the gateway for 650 ms per burst, so that wallets verify first | None; it reorders | Not tried at full size. |
