# API limits when honest and hostile clients share an address

## Problem

Every endpoint needs bounded memory and stated limits. But 500 relayers, a third of them hostile, and the
load generator can all connect from one address, as can all clients behind one proxy. Each usual limit
then lets the hostile clients lock out the honest ones. The options below were compared by what an attack
costs, by calculation; only the chosen ones were built.

| Resource | Rejected | Why | Chosen |
|---|---|---|---|
| connections | refuse above a total or per-address count | idle sockets hold every slot for free | evict the least recently useful connection of the largest address |
| request rate | one token bucket per address | a flood takes nearly every token | a bucket per connection, plus a shared one per address |
| upload memory | reserve `Content-Length`, or limit concurrent requests | 16 requests that announce 4 MiB and send nothing hold 64 MiB | charge bytes as they arrive; evict transfers older than 1 s, so holding 64 MiB of bodies costs 64 MiB/s |
| slow transfers | one deadline per request | it must allow a block's 100 MB of events, and so allows a slow sender minutes | a deadline for each 64 KiB |
| isolation | one budget | relayers could starve user submissions | five budgets, by method |

`internal/apiserver/admission/admission_test.go` runs a connection flood, a request flood, stalled uploads
and stalled downloads over real sockets, and checks that another client at the same address is served.

## What it costs

- The connections' own rates are [bounded per address](bugs/connections-multiply-request-rate.md), by class. Total CPU
  is not bounded by these limits.
- A request is charged 16 KiB before it sends a byte of its body. More than 4,096 new stalled requests a
  second, to the methods of one 64 MiB budget, keep it full of transfers too young to evict. Clients at
  other addresses still get through, and those at the same address see retryable refusals.
