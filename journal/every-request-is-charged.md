# Every request is charged to its client

**Problem.** Each route opted into its limits, so the routes and socket messages of release 0.4.0 lacked some. One address could exhaust a gateway's
[memory](bugs/unread-socket-responses-exhaust-gateway-memory.md), [descriptors](bugs/archive-downloads-exhaust-descriptors.md) or
[processors](bugs/watches-of-old-transactions-stop-gateway.md), and [more easily behind a proxy](bugs/proxied-socket-flood-stops-gateway.md).

**Decision.** Where possible, the layer that all routes pass makes the charge, so that a route cannot omit it.

| Resource | Charged by |
|---|---|
| Rate | The outermost handler, for [whatever no route has charged](bugs/unrouted-requests-are-not-charged.md); the socket's reader, for each message |
| Memory | The response writer; the socket's outbox |
| Descriptors | The archive's handler, the only one that keeps a file open while it waits for a client |
| Disk reads | Each handler, because only it knows whether it reads. A slot for every request would queue wallets behind readers of history. |

## The test

`TestEveryRouteIsChargedToItsClient` lists the procedures and socket messages from the protobuf descriptors, and the other patterns from the routers. It fails for one without a sample request.
The explorer's router is inside a closure, so its patterns come from its source.

| Part | Requires | Seen to fail |
|---|---|---|
| Disk reads | With a client's only read slot stalled and empty caches, none of its requests reads a file. Each sample succeeds afterwards. | For watches by ID, and for [`GetHeader`](bugs/header-reads-bypass-history-limit.md) |
| Request rate | A proxy's client is refused on each route. | No |
| Floods | A gateway and a validator with 300 spare descriptors stay below 1.5 GiB, while 500 stalled and 16 fast requests flood each route, and an honest wallet's transfers complete. | For archive downloads: the validator exited |

The floods last 0.4 s each, so they find what a request holds in descriptors, or in megabytes. They are too small for the leak of unread socket responses, which has its own test.
The disk reads are observed only on a gateway, and only on the request's own goroutine. A validator shares its handlers of events, headers and transactions.

## Handshakes

A new connection cost its address nothing until its first request. An address now gets 1,000 connections per second and core. Above that, a connection is not read until its turn, before TLS, and is closed
if that is over 2 s away. A wallet makes at least two requests, so a gateway's intake rate was already as strict for honest wallets behind one address. A trusted proxy is exempt.
The test is `TestConnectionsOfOneAddressWaitForTheirRateBeforeTheFirstRead`.

## What is not charged

- By reading, HTTP/2 frames that start no request, such as pings. `net/http` answers them without a hook.
- The lookup of one key with which a submission checks whether it has executed.
- A flood from many addresses still has the sum of their quotas, and a flood still [shares its address's quota](bugs/floods-on-many-connections.md) with that address's other clients.
