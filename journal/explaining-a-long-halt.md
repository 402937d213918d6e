# Explaining a wait, and a halt of over 30 s

## The gateway's design

A watch that explains its wait has one timer, for the expiry of its last evidence. When that evidence cannot be improved yet, the watch subscribes to the
ledger's next block, to the next confirmations of other operators, and to the download of its batch's proofs. Polling was rejected without a run: in a stall
without operator keys, 200,000 watches would each wake several times per second and find nothing.

Operators renew their signed tips every 200 ms while a slot lacks its block. A gateway moves a peer to the end of its order if that peer's clock, height or
parameters make its confirmations useless as evidence. Otherwise one such peer could send all of a gateway's wallets to other operators.

## Problem

With that design, `halt_with_crowd` at a third of its rate still took 22 requests and 3.4 connections per wallet. The design had assumed that a stalled
ledger's validators keep answering. They do so for only 30 s: without two thirds of the power, a validator can no longer rule out that its keys were retired,
and refuses queries. Every gateway then stopped being current, ended its watches and omitted the ledger from its signed tips.

## Options

| Option | Result |
|---|---|
| Let those validators answer | Rejected. Their answers count toward the quorum that makes a validator set current. |
| Let an operator sign its last height whenever it is not current | Rejected. Two gateways that share a lost route would keep their wallets from a third that has the result. |
| Sign it if over a third of the validators respond that they are not ready | Chosen. Such validators do not vote, so this is evidence and not silence. The signed tip names no validator set. |
| A longer backoff in the SDK | Not needed. A watch that sends evidence now outlasts the loss of a ledger, so the wallet keeps its primary watch and its existing backoff applies. |

Two more causes showed after that. A wallet that signed during the halt asked every endpoint for the destination's tip, and then searched the source's blocks
for the time of the last header. A wallet of the halted source submitted again every second.

## Measurements

Osprey is halted for 84 s. Each row is one run on a shared machine, with 70 stranded and 120 later wallets per second, three gateways and four cores.

| Changes, cumulative | Requests per wallet | Connections | kB | p99 of the later wallets |
|---|---|---|---|---|
| Signed heights of a halted ledger, and watches that outlast its loss | 17.5 | 2.16 | 31.9 | 13.97 s |
| The halted ledger's last header in the tips | 9.4 | 1.17 | 17.8 | 14.00 s |
| The watch keeps a submission until the next block | 4.6 | 1.22 | 14.9 | 13.97 s |

With all three, `halt_kestrel_with_crowd` at a third of its wallets and a sixth of its backlog, on 12 cores, took 4.1 requests and 1.31 connections per wallet.
Its later wallets had a p99 of 14.1 s and a maximum of 16.9 s, and none failed.

## What remains

- If at most a third of a ledger's validators respond, a halt has no evidence. Saved transfers then back off, but new wallets ask every endpoint.
- In the run with Kestrel halted, the slowest wallet verified its credit 7.5 s after that block. The cause was not traced.
- A wallet whose submission is kept gets no error, so `OnRetry` does not report that stall.
