# The measurements of release 0.3.0

[The performance page](../docs/performance.md) has only figures of the current release. These are the earlier ones, of which those on separate machines
have not been repeated. A pair means from Kestrel / from Osprey, and bold marks a missed target.

## Wallets in three sites, with TLS

These runs vary the rate and duration of `scenarios/wallets_three_sites.json`, with the [multi-host commands](../docs/benchmarks.md#many-machines).
Machines are 8-core AMD EPYC virtual machines, whose speeds differ by up to a factor of 2. Their traffic passes through tunnels that use their own cores.
Sites are 80 ms apart, and wallets 20 ms from each. 7+7 validators share six machines, each site is one gateway operator, and the load starts from idle.
Gateways have operator keys, so a wallet needs one connection. Relayers use the validators unless stated.

| New wallets/s | Gateway machines | p99 (s) | Also |
|---|---|---|---|
| 3,000 for 48 s | 3 | **14.73** / 14.35 | p50 9.3 / 9.0 s; maximum 15.59 s; no missed slot |
| The same, with relayers on the gateways' relay listeners | 3 | 14.56 / 14.43 | maximum 15.10 s; no missed slot |
| 3,000 for 132 s, while a validator machine, a link and a gateway machine fail in turn; two runs | 3 | 14.74 / **15.54**, and 14.75 / 14.48 | maximum 16.95 s; none refused or failed |
| 6,000 for 48 s, dropping refused wallets | 3 | 14.93 / 14.78 | p50 **9.6 / 9.4** s; maximum 22.85 s; 0.8% refused; none failed |
| 30,000 for 24 s, likewise | 18 | **52 / 44** | 28% refused; **878 wallets unfinished** 45 s after the load |

### Gateway CPU per wallet

Gateways served 2,000 TLS wallets/s on one 32-core machine, in three runs that alternated with the roofline: a server that only exchanges a wallet's messages.

| Wallet | Gateway (ms) | Roofline (ms) | Ratio (target 1.3) |
|---|---|---|---|
| New, with one connection | 1.82 to 1.85 | 1.38 to 1.42 | 1.30 to **1.32** |
| Online | 0.73 to 0.86 | 0.49 to 0.60 | **1.37 to 1.71** |

Without operator keys, a new wallet opens two connections and costs about 2.6 ms.

## One machine

The row `wallets` is of an early state of release 0.4.0.

| Scenario | Cores | p99 of the slower direction (s) | Also |
|---|---|---|---|
| `wallets`, three runs | 32 | 14.35 to 14.44 | none failed; 0 to 437 missed slots. A run of release 0.3.0 whose processors waited 2,540 s for their host, instead of at most 70 s, had **49.95**. |
| `wallets_tls`, three runs | 32 | 14.36 to **26.53** | none failed |
| `wallet_faults`, three runs | 32 | 14.21 to **14.55** | maxima 15.40, 15.60 and **17.99** s; only that run missed slots, 1,764 |
| `hostile_customers_gateways` | 32 | 14.37 | no missed slot |
| `wallets_all_hostile` | 32 | **17.45** | maximum 76 s; none refused or refunded |
| `gateway_overload`, three runs | 32 | 14.16 to 14.20 | Three one-core gateways served 156,400 to 157,300 wallets; none failed. |
| `slot_edges` | 32 | 14.47 | maximum 14.65 s; no missed slot |
| `ceiling` | 32 | **17.61** | |
| `cut_links`, three runs | 8 | 14.54 to 14.68 | maximum 15.83 s; **24 to 213** missed slots |
| `paused_proposer`, three runs | 8 | 14.09 to 14.57 | maximum 15.10 s; no missed slot |
| `peak` | 8 | **14.61** | relay ingress ratio **4.6**, against 3 |
| `hostile_relayers` | 8 | 14.36 | |
| `validator_faults` | 8 | 14.16 | maximum 17.10 s |
| `ledger_outage` | 8 | 67 | The last late credit came 14.1 s after a repair. |
| `upgrade`, from release 0.2.0 | 8 | 14.29 | none refused; 11 transfers took 26 to 39 s while old validators remained |

## Batched transfers on separate machines

These machines had no AVX-512, so signatures used the library.

| Load | 7+7 validators on | p99 (s) | Saved per second |
|---|---|---|---|
| 50,000/s for 20 minutes (`growth_channels`) | seven 6-core machines | 14.73 / 14.56 | all |
| 200,000/s for 24 s each way, retrying refusals | fourteen 8-core machines | 29 / 30 | all, late |
| 300,000/s, likewise | the same | **56 / 51**, against 16 | all, late |
| 40,000/s for 48 s each way, dropping refusals | seven machines with one core | **16.9 / 17.6**, against 15 | 24,200 / 26,100 |
| 16,000/s, likewise | seven with 100 Mbit/s | 14.63 / **15.30** | 7,100 / 6,000 |
| 16,000/s, likewise | seven with 12 MiB/s disks | 14.46 / 14.36 | 7,500 |

At 300,000/s a source validator used 44 / 43 µs of CPU per transfer, so eight such cores allow at most 187,000 a second. With AVX-512 IFMA,
a Kestrel validator used 17 µs at 30,000/s on one machine.

After a validator, a gateway and twice both ledgers lost power during an upgrade under 3,200 transfers/s, every transfer was credited once.
`make byzantine-load` measures latency and memory with Byzantine validators.

## Growth over a month of traffic

`scenarios/growth_channels.json` sends 60 million transfers at 50,000/s, with refunds, ordered channels that open and close, and one minute of history. This is one run with 7+7
validators on 8 machines of 8 cores.

![Proof time, execution time, memory and disk over 60 million transfers](growth.svg)

| Kestrel / Osprey | Transfers 5 to 10 million | The last 5 million | Ratio |
|---|---|---|---|
| Proof generation, p99 (ms) | 0.12 / 0.13 | 0.13 / 0.19 | 1.07 / 1.38 |
| Block execution, mean (ms) | 66 / 313 | 68 / 327 | 1.03 / 1.04 |
| Resident memory (MB) | 1,148 / 1,371 | 1,209 / 1,439 | 1.05 / 1.05 |
| Disk (MB) | 1,843 / 1,539 | 1,904 / 1,665 | 1.03 / 1.08 |

The run closed and deleted 257,186 channels. After the drain, no commitment, packet or receipt was left, and replays of the 48 earliest batches were rejected.

With 60 million transfers in a gateway's index, a lookup took 8 ms and a page took 15 ms at p99.
