# An event loop for wallet sockets

## Problem

A new TLS wallet cost a gateway 1,400 µs in a profile of three gateways at 1,000 wallets/s. The public-key operations of its handshake were 270 µs of that.
Waking and parking threads took 160 µs, the runtime's monitor thread 80 µs, growing stacks 50 µs, and net/http around the upgrade about 70 µs. An idle socket took 36 kB of resident memory, and
was closed after five minutes. All figures here are from a machine that other jobs kept busy.

## Options

A server that only makes TLS handshakes and answers 300 bytes with 1,500 had 4,000 connections, at 800 handshakes/s and then 3,000 messages/s, on four cores. The variants alternated three times. The key exchange was X25519,
since nbio has no other in common with the default. Memory is resident, after a forced collection.

| Server | Handshake, µs | Message, µs | Idle, kB |
|---|---|---|---|
| A goroutine per connection | 497, 473, 475 | 39, 36, 42 | 13.8, 14.1, 13.8 |
| nbio 1.6.8 | 390, 323, 355 | 24, 25, 25 | 7.9, 8.4, 7.8 |
| `internal/apiserver/eventloop` with crypto/tls | 382, 339, 355 | 38, 36, 28 | 6.8, 7.2, 6.5 |

nbio is the fastest per message, because its handlers run on the loop's goroutine. It was not chosen: its TLS is a copy of an old crypto/tls, without ML-KEM and outside Go's security releases, and a wallet's request
may have to wait for a validator. gnet was not measured, since it has no TLS.

## Decision

The loop supplies a `net.Conn` below the unchanged crypto/tls. It polls every 2 ms once it has 64 connections, makes raw system calls, and runs input on pooled goroutines. Only a connection whose first request is the
upgrade stays in it, and that request passes the same routes and limits. Every other connection moves to Go's poller and net/http. Other platforms keep a goroutine per socket.

In a profile of the gateway at 1,500 wallets/s, the scheduler then took 95 µs, the monitor thread 16 µs and stacks 19 µs. One pair of runs gave 1,213 µs per wallet against 1,270 µs, while the unchanged wallets
cost 2,188 and 1,924 µs. Relative to them, that is 16% less.

A wrong first design was to put the loop's epoll descriptor into Go's poller. Each packet would then wake a thread even while the loop sleeps, so a second descriptor holds it as a one-shot event.

## Idle memory

One gateway held 15,000 online wallets over TLS. The figures are its growth in anonymous resident memory per wallet, in one run of three minutes each.

| Change | After the last handshake | From 30 s later on |
|---|---|---|
| Before | 35.8 kB | 35.8 to 36.0 kB |
| The loop | about 28 kB, of which 8.8 kB were live | not measured |
| A quiet gateway returns its heap's headroom | 30 kB | 15.2 to 18.6 kB |
| A parked socket frees the input buffers of crypto/tls | 21 kB | 9.1 to 12.1 kB |

crypto/tls has no method for that last step, so it writes two private fields, which it finds by name and type. A busy gateway keeps its headroom of up to 320 MB, or 40% of a larger heap.

## Keepalive

The gateway pings, because a browser can only answer pings, as the SDKs of release 0.3.0 already do. The interval of 50 s is below the minute after which common proxies close a silent connection. One sweep
every 2 s replaces a timer per socket. The Go SDK pings after 75 s of silence, and after `Connect` it replaces a lost connection by itself. It no longer uses TCP's keepalive, which sent a probe every 15 s.

## The key exchange

Go's default is X25519 with ML-KEM-768, which protects recorded traffic against a future quantum computer. The same small server, in the same three rounds:

| Key exchange | Server, µs | Client, µs | Handshake, bytes |
|---|---|---|---|
| X25519MLKEM768 | 529, 544, 518 | 808, 816, 791 | 3,275 |
| X25519 | 382, 339, 355 | 561, 490, 527 | 955 |

The hybrid exchange stays the default. It costs a new wallet about 170 µs at the gateway, 280 µs in the SDK and 2.3 kB. Session tickets cannot help a wallet's first connection.

## Fewer threads

At 5,000 wallets/s on twelve gateways and 32 cores, the scheduler was still 11% of a gateway's profile. Four gateways on 12 cores then served 2,660 online and 660 new wallets/s, in one run each.
The validators did not change, and took 220, 217 and 217 µs per transfer.

| Change | Gateway CPU per transfer | Scheduler's share |
|---|---|---|
| A worker for each message, every 2 ms | 521 µs | 7.6% |
| One worker per 32 messages, and up to 6 ms between polls | 472 µs | 5.1% |
| Also `GOMAXPROCS` of 3 instead of 12 | 447 µs | 5.2% |

A task that has not started after one interval gets its own worker, so one that blocks delays the others by 6 ms at most. The harness now divides the cores among the gateways of one machine. That is a gain of the
configuration, mostly in the collector, and not of the product.

The last run also had two changes to the wallets that were not kept, since together they saved 1%: `GOGC` of 400 instead of 200, and a larger frame in the SDK's idle reader, which was meant to keep its stack from shrinking.
