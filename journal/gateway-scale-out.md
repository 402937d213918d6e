# Wallets on separate machines

The targets were 30,000 wallets/s at a p99 of 15 s, 500,000 waiting wallets, and 3.5 times the capacity from 2 to 8
gateways. All three were missed.

Each gateway had its own 8-core virtual machine, with 7+7 validators on four more, 3 ms round trips, and 100 wallets per
HTTP/2 connection. Traffic passed through tunnels that use the machines' cores, and some machines lost 10 to 50% of
their CPU time to their hosts. Each row is one run with 36 s of load, half in each direction.

| Gateways | Wallets/s | Worse p99, s | Requests per wallet | Gateway CPU per wallet, ms | Failed |
|---|---|---|---|---|---|
| 2 | 2,000 | 14.21 | 5.1 | 3.0 | 0 |
| 2 | 2,500 | 14.31 | 5.3 | 3.0 | 0 |
| 2 | 3,000 | 37.2 | 9.7 | 4.4 | 0 |
| 8 | 7,000 | 14.39 | 6.3 | 3.4 | 0 |
| 8 | 8,000 | 14.90 | 6.6 | 3.3 | 0 |
| 8 | 8,000 | 16.18 | 6.6 | 3.4 | 0 |

The first, third and last rows had heartbeats aligned to a 250 ms grid. That saved nothing and was removed.

## The first collapse

At 12,000/s, and less severely at 8,000/s, wallets stopped getting through `SignTransfer` after an Osprey block. Its four steps
each wanted a tip at most 500 ms old, so once a gateway took that long, each step asked a quorum again. One tip per ledger
and call, a quorum asked in parallel and a hedge delay of 800 ms instead of 400 gave the rows above, together with staggered
deadlines for credits. They were not measured separately, and rates above 8,000/s were not run again.

## The gap

- **Rate.** At 3.4 ms per wallet, 30,000/s needs 102 cores of gateway time alone, against 64. The limit comes earlier, at
  about half of the CPU, because one Osprey block releases 12 s of wallets at once. The watch logic is 16% of a gateway's
  profile. Most of the rest is HTTP/2, system calls, allocation and scheduling.
- **Scaling** is 2.8 to 3.2 times. A quorum of 8 gateways is 3 and not 2, so each wallet makes another request.
- **Waiting wallets.** With 8,000/s and all relayers paused for 64 s, the gateways saturated at about 280,000 waiting
  wallets, and **did not recover** in the three minutes after the relayers resumed: 8,600 of 576,000 wallets completed,
  at about 70 requests each in the shard that was examined. Relayers still delivered the transfers that were saved before the
  collapse. Client backoff is thus not enough. Untried: refusing new wallets cheaply while a gateway is saturated, and a
  heartbeat interval that grows with the wait.

That run also reported 751 violations. Each listed one was a verified credit of a transfer that the harness still held as
unsaved when the drain ended, and therefore called not included. Such a wallet now counts only as failed.
