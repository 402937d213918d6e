# What an overloaded gateway does

## Problem

Release 0.2.0 refused watches once its run queue had been long for a second. By then it had paid for their connections, and it
delayed credits by three pacing rules, also when idle. One client could exhaust its memory with watches of invented IDs.

## Options

| Limit | Verdict |
|---|---|
| Only a count of waiting wallets | Not built alone. Each block frees the count at once, and the handshakes that follow would delay followers and relayers. |
| A rate of handshakes | Not built. Their cost differed by a factor of two between machines of one type. |
| A count, and an accept loop that yields to runnable goroutines | Chosen. It needs no threshold: new connections get the CPU time that is left. |

A rule that a client may hold only a multiple of what is free looked enough for fairness. But a few addresses, one after another,
use up any capacity that way, so a newcomer can evict a heavy client's watch.

## Results

`gateway_overload.json` offers 3,000 TLS wallets/s to three cores. Each row is one run, on a different 32-core machine. Both met all targets: no wallet failed, headers were at most
one block late, and p99 was at most 14.0 s from the end of the overload on.

| Code | Served per second | p99 | CPU in the light phases |
|---|---|---|---|
| A yield per connection; wallets retry signing for 5 s | 2,150 | 16.7 s | 14 s |
| A yield per two connections and core; wallets give up sooner | 1,130 | 15.7 s | 21 s |

The last column shows that the second machine was 1.5 times slower, which explains most of the difference but not all. There, about a fifth of the handshakes went to
wallets that got no second connection and gave up. Accepting and closing connections took 10% of the first run's profile, and the second run had 29% more refusals. The rate that those
cores sustain without an overload was not measured. In the first run the slowest wallets had spent 5.4 s signing, and 0.2 s waiting for their push.

## Refusals are work too

A client kept 200,000 watches of invented IDs trying, over 50 HTTP/2 connections to a 4-core gateway, beside 144 honest wallets. The machine's other load fell from row to
row, so the rows overstate each gain.

| Change | Honest wallets that failed | Peak memory |
|---|---|---|
| Only the limit of watches | 114 | 2.2 GB |
| A client's requests are read at 2,000/s per core | 61, and 1 in a second run | 1.9 and 1.0 GB |
| Refusals before the quota pause reading too; HTTP/1.1 skips that check; `Accept` yields less often | 0 | 0.8 GB |

The wrong guess was that a refusal is cheap. Over HTTP/2 it costs about as much as a small answer, and a million of them made the gateway lose its ledgers. One
accepted connection per pass of a long run queue also starved new wallets. Many addresses together can still saturate a gateway, and clients behind a trusted proxy are not paced.

Canceled reads escaped the memory budget because the fetch outlived its request. The request now lasts as long as its fetch: 300 canceled reads of 4,096 balances per second peaked at 0.7 GB.

## After a relayer outage

These are single runs with relayers paused for 64 s.

- With 47,000 wallets at three 2-core gateways on a busy machine, the credits were pushed within about 10 s of the relayers' return. But the wallets' confirmations had expired, so all opened a second
  connection at once. A seventh were refused and returned over the next 35 s, while the gateways were idle and the SDK's backoff could reach 32 s. The slowest that finished took 49 s, and 1,065 had not finished when the run ended.
- When the simulated wallets were short of CPU themselves, the run collapsed within 20 s and did not recover. The validators were idle. The cause is not proven; the wallets seem to time out on their own delays.

## With the event loop

Two one-core gateways got 3,600 new wallets/s for 36 s, on a shared machine. Each row is one run. In all, no wallet failed, and p99 was at most 14.0 s from the end of the overload on.

| Code | Served per second | p99 | Maximum | Gateway CPU |
|---|---|---|---|---|
| Before | 1,698 | 14.3 s | 25.9 s | 70 s |
| The [event loop](wallet-event-loop.md) and four messages | 1,668 | 13.9 s | 14.1 s | 50 s |
| The same, with 14,000 watches per core instead of 10,000 | 1,799 | 14.1 s | 14.7 s | 60 s |
| Later code, whose accept queue holds a connection for 4 s until it has not been empty for 6 s | 2,129 | 17.4 s | 18.2 s | 74 s |
| The same, but for 500 ms once any connection was shed | 2,336 | 14.1 s | 15.5 s | 66 s |

In the second row the limit of watches refused wallets while CPU time was left. Accepting and refusing connections took 8% of the third row's profile.
The longer wait lets a gateway outlast a block's burst without a refusal. In the fourth row it made 8,400 wallets miss a slot, against 400 in the fifth, probably because the queue kept emptying at the limit of watches.
The machine's other load varied between the rows. The rate that these cores sustain without an overload was not measured.

## Twice the measured capacity

Two one-core gateways served new TLS wallets, with 4+4 validators on a shared machine. The first run raised the load every 12 s. The second held twice the highest rate without a refusal for 48 s.

| Offered per second | Credited per second | Refused wallets | p99 s |
|---|---|---|---|
| 1,800 | 1,785 | 0 | 14.0 |
| 2,000 | 1,922 | 5% | 14.1 |
| 2,200 | 2,063 | 7% | 14.1 |
| 2,400 | 2,028 | 15% | 14.4 |
| 2,600 | 1,805 | 30% | 14.1 |
| 3,600, by block | 2,335, 2,328, 2,118, 2,129 | 38% | 13.9 to 14.3 |
| 100, directly afterwards | 100 | 7 of 1,200 | 13.9 |

So at twice the capacity the gateways finished 124% of it on time, and no wallet failed. The rate exceeds the capacity because refusals begin in the seconds after a block, while the rest of the interval still has CPU time.
The second run had slightly faster code and ten cores instead of eight. The first run's wallets shared six cores with the validators, which may explain its last row.

The longer accept queue was suspected of spending handshakes on clients that had left. A scratch build read the TCP state of every connection that had waited over 100 ms. At one gateway, about 1,900 of some 55,000 served
connections had, and none of their clients had closed. The queue serves the newest first, and shed its first connection 3 s into the overload, after which 500 ms applied. So nothing was changed.
