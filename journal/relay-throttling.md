# Validator CPU under a swarm of relayers

## Problem

With 500 relayers, a third of them hostile, a validator may use at most twice the CPU that it uses
with 40. The first version cached listings and proofs per height and looked keys up before verifying,
on the assumption that proofs and verification were the cost. With 7+7 validators it used 3.2 times the
CPU on the destination.

The assumption was wrong. In a profile under `swarm`, the pool's own code (`AnswerOffers` and
`SubmitUpload`) took under 4% of the samples. Most of the rest was HTTP/2 framing, system calls and
scheduling, which depend on the number of requests and bytes, however cheap the answer is. Only
making hostile senders wait reduces those.

## Measurements

3,000 transfers/s from Kestrel for 48 s, with the relayer mixes of `swarm_40` and `swarm_500`. CPU is the
mean per validator over the whole run, startup and drain included. These are single runs on a 32-core
AMD EPYC machine that ran other work (load average 25 to 140), so differences under about 20% mean little.

| Variant | Validators | Relayers | Kestrel CPU | Osprey CPU | Osprey socket ingress |
|---|---|---|---|---|---|
| A: 4 MiB/s of unrequested uploads per address, refusal after 1 s | 7+7 | 40 | 16.3 s | 10.4 s | 257 MB |
| A | 7+7 | 500 | 31.6 s | 33.4 s | 1,543 MB |
| B: 1 MiB/s, refusal after 4 s | 7+7 | 40 | 16.3 s | 9.1 s | 110 MB |
| C: B, and a persistent withholder waits 1 s per offer | 7+7 | 500 | 24.7 s | 20.4 s | 483 MB |
| C, on a later commit | 21+21 | 40 | 17.7 s | 9.5 s | 86 MB |
| C, on the same later commit | 21+21 | 500 | 20.9 s | 14.9 s | 467 MB |

B was not run with 500 relayers, so the gain from 33.4 s to 20.4 s is that of both changes together.

In A, the validator read 299 MB of relay data while its sockets received 1,543 MB. A refused request
has already filled the 1 MiB HTTP/2 receive window, and the flooder retries at once. A quick refusal
therefore increases traffic, which is why B holds it for 4 s.

## Decision

C. At 21+21 the ratios are 1.18 and 1.57, p99 went from 14.20 s to 14.55 s, and relay bytes per
transfer from 54.32 to 54.34. At 7+7 the destination's ratio is still about 2.2: each validator serves
three times as many relayers, and a destination without user traffic has little other work.

1 MiB/s is six times the relay data of 3,000 transfers/s, so a relayer that never offers can still
carry the peak rate alone. A withholder's first 64 offers are not delayed, because an honest relayer
whose download failed looks the same until its next upload.

## On separate machines

The loopback runs hid the cost of the limit being per address: all flooders shared one allowance. With 500 relayers on 200
machines, 21+21 validators on 2 cores each and 80 ms between three sites, each of 42 `duplicate` relayers had its own. Single runs of the
full scenarios:

| Unrequested bandwidth per address | Relayers | Kestrel CPU | Osprey CPU | `relay_ingress_ratio` | p99 from Kestrel |
|---|---|---|---|---|---|
| 1 MiB/s (`ee55579`) | 40 | 50.4 s | 39.7 s | 68 | 14.36 s |
| 1 MiB/s (`ee55579`) | 500 | 85.0 s | 87.8 s | 838 | 14.74 s |
| 256 KiB/s (`614bee7`) | 500 | 77.3 s | 71.2 s | 484 | 14.39 s |

At 1 MiB/s an Osprey validator read 5.9 GB in the run and used 2.2 times the CPU, which missed the bound. The limit is now 256 KiB/s, still
1.5 times the relay data of 3,000 transfers/s. The 40-relayer run was not repeated with it, and would fall slightly too.
Ingress fell by less than the limit did; the 16 MiB burst and the receive window of each refused request are unchanged.

## Both swarm runs with the same limit

The 40-relayer reference had used the old flood limit, which flattered the ratio. With both at `7631e59`, one run each, mean validator CPU during the
load grew 1.47 times on Kestrel and 1.65 times on Osprey. Over the whole run it grew 1.81 and 2.25 times: outside the 120 s of load, an Osprey
validator used 31 s against 5 s. That period includes the simultaneous start of 500 relayers, and was not profiled.
