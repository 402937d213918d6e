# One WebSocket per wallet

## Problem

In release 0.2.0 a wallet cost a gateway 2.5 ms without TLS, on its own connections or on shared ones. Each wait was an HTTP
response with a goroutine, a timer and a heartbeat every second, and six waits blocked a browser on HTTP/1.1. The targets were 1.3 times
a server that only moves one connection's messages over TLS, and for an online wallet 1.3 times such a server on shared grpc-go connections.

## Options

Only the last was built. The figures for the others are those of the transport-only server.

| Transport | Verdict |
|---|---|
| A stream per wait on net/http's HTTP/2 | 0.6 to 0.8 ms against grpc-go's 0.25 to 0.40, and no help on HTTP/1.1. |
| A bidirectional grpc-go stream | Browsers cannot open one, and it needs a second server on the port. |
| One server stream, plus requests that add waits to it | A load balancer would have to send those to the stream's process. |
| A WebSocket | It works in browsers and through nginx, and a message has no HTTP headers. |

The first tips share the write of the upgrade's response. There are no heartbeats, because the block schedule says when a state is due. A watch
is a task that blocks schedule, and the streams of 0.2.0 are an adapter over it. Corking HTTP/1.1 responses had saved those 3%, and was deleted.

## Results

Three gateways of 4 cores, 7+7 validators and 2,000 wallets/s for 24 s, over TLS on one 32-core machine. Each row is one run. The transport-only
server ran between them, on 4 cores at one gateway's rate.

| Wallet | Gateway CPU | Transport only | Ratio | p99 |
|---|---|---|---|---|
| New, two connections | 2.73 ms | 2.03 ms; 1.19 ms with one connection | 1.35; **2.29** | 14.07 s |
| New, one operator and so one connection | 1.73 ms | 1.19 ms | 1.45 | 14.01 s |
| Online, 20,000 wallets with two connections each | 1.26 ms | 0.57 ms, on 16 connections without TLS | **2.23** | 14.03 s |

Both targets are missed. Handshakes are 37 to 42% of a new wallet's profile, with the hybrid key exchange alone at 16 to 24%. The scheduler takes 12%, the
collector 6 to 9%, and watches, with their index reads and proofs, 4 to 5%. An online wallet's profile is flat: it makes 5.9 requests where the reference makes three, and each wakes a thread.

The second row bounds what a design could gain in which the first gateway collects the other operators' confirmations: 37%, before the cost of its
signatures and forwarding. It was [built later](single-connection.md).

On two other machines, with gateways unconfined, the first row was 2.63 against 1.73 ms, and 4.16 against 3.34 ms. On that slower one p99 was 16.2 s.

## Single changes

- **Sharing encoded bytes was a wrong guess.** A batch's trees and headers were already shared. Encoding proofs is 0.9% of an online wallet's profile,
  and each connection must encrypt its own copy anyway, so nothing more is cached.
- **Leaving the HTTP handler after the upgrade** frees the handshake's stack and net/http's buffers. In one pair of runs on the slower machine, peak memory fell
  from 881 to 735 MB and CPU from 4.46 to 4.16 ms, while p99 rose from 14.9 to 16.2 s. The slowest wallets had taken 3 s to sign, and the sampled gateway had refused none. The pair also differed in how often
  [`Accept` yields](gateway-overload.md).

## Through nginx

The shipped configuration, with 4 workers and 20,000 open files each, held 17,000 TLS wallets in front of a 4-core gateway, whose limit was 17,400. `/readyz` still answered,
and one block reached them all within 224 ms. The gateway grew by 23 kB per wallet and used 0.9 ms for each, and nginx 50 kB and 1.1 ms. That is one run on a busy machine, in which all watched one payment, as JSON.
