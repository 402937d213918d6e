# SDK: the cost of one wallet

With release 0.1.0 a wallet polled every validator after every block: 493 requests on 21+21 validators. The budget is
6 requests and 32 kB through gateways, and 49 requests on validators. All figures are from a shared 32-core machine.

## Requests

A wallet makes five requests: tips with proofs at gateway A, tips without proofs at B, the stream at A, a second
submission at B, and the balance at A.

| Problem | Options | Choice |
|---|---|---|
| A gateway accepts and drops a transfer | Resubmit once `saved` is overdue; or always submit twice | Twice. The first loses a 12 s slot for a quarter of the wallets. The second submission waits 700 ms, or until 300 ms before the slot, so that validators drop it cheaply. With one of four gateways dropping, at 500 wallets/s on 4+4, p99 was 13.97 s with 5.0 requests and 14.1 kB. |
| A gateway withholds a result | A second stream; or move the only one | Move it, 1 s after the slot, so that a wallet holds one connection. |
| The balance must be fresh | A quorum, at 2 requests; gateway B plus the height in A's last message; or A alone if its block is of the current slot | A alone. The second was built first and needed a third connection, which all wallets of a block opened at once. |

## Client CPU

`BenchmarkNewWallets`, 21+21 validators, 1,000 wallets/s, three consecutive runs each, still with three connections:

| Variant | CPU per wallet, ms | Allocated |
|---|---|---|
| Own header cache, HTTP/1.1 (measured separately) | 8.6, 7.7, 8.2 | 620 kB |
| Shared cache, HTTP/2 | 4.2, 4.2, 4.4 | 265 kB |
| Shared cache, HTTP/1.1 | 4.2, 3.2, 3.5 | 225 kB |

With the shared cache, the wallet's own goroutine is 15% of the profile. System calls are 19%, garbage collection 19% and
the scheduler 12%, so further gains must come from fewer connections and packets, not from verification.

## Overload

With three connections per wallet, 3,000 wallets/s on 7+7 gave 7.7 requests, 22.5 kB and a p99 of 16.8 s: hedges
fired and added load. On separate machines, load generators that were short of CPU completed no wallet at all. Timeouts
now double from their second expiry on, so one faulty gateway is still left at once. The first attempt to reuse the
stream's connection changed nothing, because `CloseIdleConnections` also closes connections that become idle later;
each host now has its own transport.
