# Whom a saturated gateway refuses

## Problem

After 1 s with a long run queue, release 0.3.0 refused every new WebSocket, whoever caused the load. One address's flood got
[8 of 22 sockets of another address refused](bugs/floods-on-many-connections.md). The work that follows a large block can also last that long, and is no overload.

## Options

| Option | Verdict |
|---|---|
| Admit the addresses that use little | Not built. In a crowd every wallet is one, so nothing would be shed. |
| Schedule CPU time by address | Not built. Go has no such scheduler, and a queue in front of each handler would not cover HTTP/2's own work. |
| Count requests in each address's quota | Not built. Finding the heaviest would scan up to 65,536 quotas while the CPU is short. |
| Keep the addresses of the latest 1,024 requests in a ring | Chosen. A request costs two atomic operations, and the ring is counted only during a backlog. |

After 1 s of backlog, an address with 1/32 of the ring gets no new socket or watch, and the connections of one with a quarter pause for 100 ms after each request. Everyone else is refused
only after 7 s in which such addresses made less than a quarter of the requests. That was 3 s at first, but at 10,000 wallets/s on one machine a block's results take longer.
The accept queue sheds handshakes throughout, as before, and is what protects a gateway from a crowd.

## Result

The test of the known issue, 20,000 concurrent `GetTips` on 100 connections to a one-core gateway, had none of 60 sockets refused in each of two runs on a shared machine. It is now
`TestFloodOfOneAddressRefusesNoWebSocketOfAnother`. A flood that is spread over more than 32 addresses still looks like a crowd.

## Behind a proxy

The accept queue closed the connections that it shed, and nginx reports that as status 502. So both SDKs took 502 for an overload, and backed off from a whole network when one process was stopped.
The gateway now answers a trusted proxy's shed connection with status 429, and the SDKs treat 502 as any other failure.
