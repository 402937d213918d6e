# Wallets on separate machines

The targets were 30,000 wallets/s at a p99 of 15 s, 500,000 waiting wallets, and 3.5 times the capacity from 2 to 8
gateways. The second is met, and the others were missed.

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
deadlines for credits. They were not measured separately.

## The gap

- **Rate.** At 3.4 ms per wallet, 30,000/s needs 102 cores of gateway time alone, against 64. The limit comes earlier, at
  about half of the CPU, because one Osprey block releases 12 s of wallets at once. The watch logic is 16% of a gateway's
  profile. Most of the rest is HTTP/2, system calls, allocation and scheduling.
- **Scaling** is 2.8 to 3.2 times. A quorum of 8 gateways is 3 and not 2, so each wallet makes another request.

## The second collapse

With 8,000/s and all relayers paused for 64 s, the gateways saturated at about 280,000 waiting wallets and did not recover.
Five mechanisms each turned slowness into more work.

| Mechanism | Change |
|---|---|
| A heartbeat per stream and second; a late one made the wallet reconnect | The gateway announces up to 15 s. Repeated misses back off. |
| Overdue wallets all changed gateways 1 s after the same slot | Delays of 4, 16 and 32 s, with jitter |
| A saturated gateway lagged, and therefore ended all its streams | It keeps them, and refuses new ones. |
| A few blocks credited every wallet. A failed quorum query asks all gateways, and was repeated every second. | Late credits are paced, also on reconnection. Quorum queries back off. |
| Handlers piled up before admission (over 500,000 goroutines). Go 1.26 walks a mutex's wait list for each stack that it moves: up to 31% of a profile. | Sharded quotas, and at most 4,096 requests in admission |

| Changes | Wallets/s | At once | Completed | Requests per wallet |
|---|---|---|---|---|
| None | 8,000 | 568,364 | 8,597 of 576,342 | 70 |
| The first three, and credits at 4,000/s per gateway | 8,000 | | Still saturated 100 s after the pause; aborted | |
| All | 6,000, with an 86 s pause | 546,108 | All 551,950 | 15.4 |
| All | 8,000 | 568,286 | All 576,078, about 80 s after the pause | 15.8 |

The changes were not measured separately. The last two rows had 12 load machines instead of 10, which saturated in the
second row. A gateway peaked at 4.4 GB. Pacing every credit, and not only late ones, did not change the p99 at 10,000/s.

The TypeScript client got the same backoff later, and was not in these runs. A Go client that lists validators does not
delay its quorum queries. After two to three minutes without relaying, every wallet asks a quorum; no pause was that long.

The first row also reported 751 violations. Each listed one was a verified credit of a transfer that the lagging harness still
held as unsaved. Such a wallet now counts only as failed, unless the harness has applied the block that it names.

## Rate after these changes

The HTTP/2 scheduler of `net/http` visits every open stream for each frame, which was 8.6% of the profile. The random scheduler
of `x/net` does not. The largest remaining costs are system calls and garbage collection, about 11% each.

| Gateway machines | Code | Wallets/s | Worse p99, s | Gateway CPU per wallet, ms | Failed |
|---|---|---|---|---|---|
| As above | After | 8,000 | 16.35 | 3.1 | 0 |
| As above | After | 10,000 | 16.42 | 3.0 | 0 |
| The fastest replaced | After | 6,000 | 14.97 | 3.5 | 0 |
| The fastest replaced | Before | 7,000 | 16.29 | 3.8 | 0 |
| The fastest replaced | After | 7,000 | 15.05 | 3.2 | 0 |
| The fastest replaced | After | 12,000 | 20.14 | 3.2 | 0 |

Validators had two machines instead of four. The fastest gateway machine was lost during the first row's run or just after it.
Only the two rows at 7,000/s compare the code directly.
