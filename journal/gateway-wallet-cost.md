# What a wallet costs a gateway

## Problem

3,000 new wallets a second must finish with p99 14.5 s on 32 cores that also run 21+21 validators, 40 relayers and the wallets
themselves, at 500 µs of gateway CPU each. The first run collapsed: 10,000 of 107,000 transfers were saved when the load ended, and a
gateway held 18,800 connections for 1,500 streams. The first guess, that Osprey had no block yet, was wrong. The machine was short of
CPU, wallets hedged onto more connections, and that cost more CPU.

## Roofline

A throwaway server that only accepts, reads and writes a wallet's traffic (3 connections, 5 requests, 10 stream messages, 750
wallets/s) needed, per wallet, on the shared virtual machine:

| Server | 2 threads | 32 threads |
|---|---|---|
| bare TCP | 1,040 µs (770 in the kernel) | 1,320 µs |
| net/http | 1,400 µs | 1,850 µs |

A wallet now has 2 connections, but 500 µs is out of reach on that hardware with these messages. The profile is flat: system calls 22%,
the scheduler 16%, allocation and collection about 18%.

## Changes

Shared machine, 7+7 validators, 1,500 wallets/s, one run each under different background load:

| Change | Gateway CPU | Requests | p99 |
|---|---|---|---|
| HTTP/2 | 6,810 µs | 9.3 | 22.9 s |
| HTTP/1.1 for a client's first requests; no keepalive, multipath or first heartbeat | 3,845 µs | 6.0 | 14.2 s |

Before those, evicting a connection scanned every address, which was 21% of a full gateway's CPU. It now samples 32.

Idle 32-core machines, wallets.json shortened to 36 s from Kestrel (first two pairs) or 24 s + 20 s from both, with 200,000 accounts.
Each pair alternated three times on one machine. A collapsed run had not finished after 85 s.

| Change | p99 from Kestrel before | after | Gateway CPU after |
|---|---|---|---|
| Read the balance on the stream's connection | collapsed 3 times | 15.36, 15.60, 14.77 | 3,000 µs |
| One write per response, and staggered overdue deadlines | collapsed, 14.75, 15.24 | 15.32, 15.67, 15.14 | 2,740 µs, from 2,820 |
| Pace credits over 2 s, oldest first, with deadlines to match | 18.41, 17.84, 14.47 | 14.56, 14.67, 14.84 | 2,730 µs |
| Pace over 3 s | 18.56, 15.16, 14.70 | 14.91, 14.61, 14.53 | 2,750 µs |

The first run on each machine was always the worst, and always of the old code, so it overstates each gain. The second change cut
connections from 2.8 to 2.4 per wallet and did not improve p99. In the last pair the old code also waited longer for its host.

The gain of pacing is the tail. A block credits 36,000 wallets, whose proofs, balance reads and disconnections saturate the machine
for about 2 s. Pushed at once, they all share the processors, and those that have already waited 14 s time out and reconnect. Pacing
costs 0.2 to 0.6 s of p50 here, and by construction up to 1.5 s on a gateway with CPU to spare. Small blocks are not delayed.

At the end, p99 from Osprey is 13.96 to 14.17 s, and a wallet makes 5.2 to 5.4 requests of 24 kB in all.

## Balances

Keeping the balance trie would need a snapshot, which the public API does not have. Reads are merged for 10 ms into one bulk
request instead. A source validator spends 80 µs (Kestrel) and 73 µs (Osprey) per wallet, against 60 and 47 with the batching client
on the shared machine. That was above the target of 1.2 times.

With requests 50 ms apart, one pair of runs of 60 s per direction on one shared machine gave 70 and 64 µs against 75 and 75. Gateways
also filter the relayers' duplicates, which the batching scenario sends to validators.

## Fewer heartbeats

Stream messages are the largest item of the profile, at 18%, and two thirds of that is heartbeats. Spacing them by half of the time until
the next slot gave 2,275 µs per wallet against 2,380, in one pair of runs of 36 s per direction. That run's p99 was 14.67 s against
14.23 s, possibly through other work on the machine. The change was reverted.

## Other runs

Shared machine, shortened, one run each unless noted. No wallet failed.

| Run | Wallets/s | p99 from Kestrel, Osprey |
|---|---|---|
| Six hostile customers, 3 gateways, 4+4 validators | 400 | 14.33, 14.13 (18.27, 23.93 before validators shed by sender) |
| One gateway of four lies | 600 | 14.05, 14.01 |
| One drops submissions | 600 | 14.02, 13.96 |
| One serves old state | 600 | 15.17, 17.09 while the machine's load tripled; 13.96, 13.94 in a second run, with pacing |
