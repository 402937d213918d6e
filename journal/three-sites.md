# Wallets in three sites

The setup is that of [the measurements of release 0.3.0](measurements-0.3.0.md), which has the final figures. Each is from one run.

| Run | Finding |
|---|---|
| 6,000 TLS wallets/s on three gateway machines, at `6d15d58` | It collapsed: 46,000 of 358,000 wallets had finished three minutes after the load, with 36 requests each. One machine sent 8.7 million SYN cookies for 577,000 connections. The packet path was full, so wallets saw timeouts and not refusals. They retried as in an outage, and one that had a single open socket never backed off. |
| The same for 48 s, with timeouts counted as overload, dropping refused wallets | It recovers, and serves 2,500/s. Accepted wallets are still late: the slowest was credited at 12 s and finished at 116 s. [A later reproduction](path-congestion.md) traced that. The two runs differ in dropping too, so they do not isolate the fix. |
| 3,000/s, relayers on the relay listeners | p99 from Osprey was 16.10 s, and headers were two blocks late. With relayers on the validators it was 14.39 s. A separate listener apparently does not help while the machine's packet path is busy with an Osprey block's pushes. |
| 30,000/s on 30 gateway machines | It collapsed. Gateway machines were 71% busy and peaked at 100%, and the first Osprey block reached a load machine over 2 s late. 60 gateways and 70 load machines each download every block from six validator machines, which is a likely second limit. Chained gateways were not tried. |

Gateways detect overload from their own processors. That holds when they are confined to one core, as in `gateway_overload.json`, but not when the kernel and the tunnel
saturate first. The single-connection wallet was not built. With one operator a wallet cost 1.73 ms instead of 2.73, which bounds its gain.

## Why relayers behind a gateway miss a block

A gateway gives relayers priority on its processors, but not on its network. It starts a block's pushes just before it announces that block to relayers, and a delivery then takes six serial round trips
through the same packet path: four to validators and two to the relayer. On one machine with these sites' delays, 3,000 transfers/s from Osprey and only 400 of them wallets, p99 was 14.24 s.
A gateway heard of the block 0.14 to 0.37 s after the slot, had indexed it at 0.27 to 0.60 s, and the first upload was forwarded at 0.6 to 0.9 s. So the path is in time without a long queue of pushes.

| Option | Why it was not built |
|---|---|
| Hold the pushes until the deliveries are forwarded | Wallets, those of 0.2.0 included, try another gateway 1 s after the slot. Credits from Kestrel are in the same burst, and would be 0.4 s later. |
| Announce a block to relayers before downloading it | It gains 0.1 to 0.3 s, and needs a second verified tip. |

The miss therefore remains where every relayer uses a gateway that wallets saturate.

## With one connection per wallet

The performance page's runs are of `547301c`. Before [one connection](single-connection.md) and [the congestion signal](path-congestion.md), which were not measured apart here:

| Run | Before | After |
|---|---|---|
| 3,000/s | p99 14.55 / 14.39 s, p50 8.9 / 8.5 s | 14.73 / 14.35 s, p50 9.3 / 9.0 s. Paced pushes are the likely cost. |
| 6,000/s | 71 / 60 s, 2,500/s served, 227 failed | 14.93 / 14.78 s, 5,950/s served, none failed |
| 3,000/s while a gateway machine fails | Wallets queued until a minute after the load. | Maximum 16.95 s |
| 15,000/s on 30 gateway machines | 15.52 / 14.70 s | Not repeated |
| 566,000 waiting wallets on 30 gateway machines | The last finished 82 s after the relayers' return. | Not repeated |

In the first run with failures, the slowest transfers were those of the first Osprey block, before any fault. Their delivery missed one Kestrel block. The host was withholding 20 to 49% of the CPU time
of a machine with four validators and a relayer, which is the likely cause. The logs were not kept. A second run, at `a9f9a82`, had p99 14.75 / 14.48 s and a maximum of 16.76 s.

30,000/s ran for 24 s at `a9f9a82`, on 18 gateway machines, which is 83% of linear scaling, and 45 load machines. 72% of the wallets were accepted, at p99 52 / 44 s.
The three sampled gateway machines were 50 to 70% busy until the first Osprey block, and then over 90% for 6 s. The slowest sampled wallet was credited at 13 s and verified that at 66 s.
The small shard had p99 28 / 27 s, so the load machines add to the delay. Headers stayed one block late at most. More machines were not tried.

On one machine, the first of three runs of `wallets_tls` had p99 26.5 s, and the others 14.4 s. Its submissions queued for about 30 s while both ledgers kept their slots. The cause is unknown:
neither the gateways' metrics nor the withheld CPU time were recorded.
