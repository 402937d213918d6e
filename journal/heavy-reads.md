# Reads of wide blocks

## Problem

0.1.0 charged a response only after it had decoded the block's event directory and built one message per event, and
charged only its encoded size. Any number of requests did that at once. A full budget also evicted any transfer older
than 1 s, whichever address had filled it.

## Design

- A read first waits for one of its address's 2 slots, then for that address's byte debt, then for one of 4 shared slots.
  The slot is held through encoding. The rate is a debt because a page's size is unknown until it is built; planning the
  page first would have kept uncharged directories in memory while the request waited.
- The directory and the hash-only messages of a block are built once and shared. Bodies are not shared: Connect encodes
  each unary response into its own buffer anyway. Both copies are charged before the read, and six for JSON.
- A response above 64 MiB is refused. Capping the charge instead, as before, left memory unbounded.
- A full budget evicts from the address that uses the most, queued requests and long polls included. That replaced the
  global limit of 2,048 long polls, which one address could take.

## Measurements

`TestStalledReadsOfAWideBlockStayWithinTheBudgetAndBehindOtherAddresses`: a block of 100,000 events, requested by one
address that does not read the responses, and by a second that does. Three alternating runs on a shared machine. The
peak includes the test's own client and data. The changes were measured only together.

| | Stalled requests | Peak resident MiB | The second address's read |
|---|---|---|---|
| d6c8133 | 100 | 2,675 to 2,813 | refused |
| now | 1,000 | 482 to 507 | 68 to 119 ms |

`scenarios/short/hostile_customers.json` with only `heavy_reads`, at 1,500/s each way, one run on a shared machine: p99
13.94 s and no refusal. Each validator used 19 CPU seconds in the run and peaked at about 700 MB, so one such
address still costs about half a core.

## Balances at one height

A pin per client would let one client displace the others' or hold any number of states. Pins are instead spaced 3 s
apart and live 24 s, so there are 8 at most, and a first page waits for the next pin rather than get an old state.
`BenchmarkBalanceProofs` fetches and verifies 100,000 proofs over loopback in 0.86 to 0.91 s (shared machine).
