# Huge pages for the heaps of simulated wallets

## Problem

The profiles of [the wallet path](where-the-time-goes-10k.md) are flat, and small functions cost several times what they do in a loop. Decoding 79 bytes of parameters took 1.5 µs, for example.
Each message touches objects that no cache holds, and a virtual machine translates each of their addresses twice. This machine gives transparent huge pages only on request, and Go makes none.

## Options

Runs on this shared machine differ by 20% and more. So the variants ran side by side in one run, each in a third of the processes of a role, at 2,500 wallets/s on 12 cores.
The figures are CPU time relative to the unchanged processes. Equal processes of online wallets agree within 3%. There is only one gateway and one process of new wallets per variant, and equal gateways differ by up to 20%.

| Variant | Online wallets | New wallets | Gateways |
|---|---|---|---|
| `MADV_HUGEPAGE` on 2 GB that the process allocates and frees at its start; two runs | 0.93, 0.97 | 0.87, 0.96 | 0.87, 0.91 |
| `MADV_COLLAPSE` each second on the blocks that are three quarters resident; one run | 0.97 | 0.89 | 1.03 |

So the gain is about 3% for online wallets, and probably more for new ones. For gateways it is within the noise.

A later profile of eight gateways on separate machines, at 22,600 wallets/s, showed `MADV_COLLAPSE` itself at 7 to 13% of each, mostly in the bursts. No run here has shown a gain that would pay for that in a gateway.

## Decision

The second, and only in the harness's wallet processes. The first can fail under strict overcommit, lets a page fault wait for the compaction of memory, and lets the kernel refill the memory that a quiet gateway has returned. The second adds at most a third to a block's
resident memory, and leaves no advice behind. Validators do not use it, since [two earlier attempts](validator-cpu.md) gained nothing for them.
