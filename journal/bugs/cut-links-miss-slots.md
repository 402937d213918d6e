# Transfers miss a slot while links between validators are cut

**Found by** the benchmark harness.

**Symptom.** In `scenarios/cut_links.json` on eight cores, 6 to 213 of about 96,000 transfers were saved a block late in four
runs. The slowest credit took 15.83 s. Release 0.2.0 took 27 to 37 s. On a machine with a load average of 130, 2,244 were late, although no round failed and
Kestrel's p99 from slot to commit was 0.41 s.

**Cause.** Not traced to single transfers. [bundle-exchange.md](../bundle-exchange.md) has the causes that are fixed. The repair of a cut link takes up to 0.3 s and one and a half round trips,
of the 1 s in which a transfer should reach the proposer, so it leaves little margin for a shortage of CPU time.

**Attempt.** While a validator is silent, fetch a bundle that two peers announce at once, without the 200 ms for its transit. These runs had the scenario's cut on Kestrel and 60 or
100 transfers a second, so that CPU time mattered little.

| Round trip between sites | Late without the cut | Late with it | Late with it and the attempt |
|---|---|---|---|
| 160 ms | 0 | 0 | 0 |
| 200 ms | 0 | 0 | 0 |
| 300 ms, 3,600 transfers | 0 | 6, 0, 0 | 0, 0, 0 |

The cut alone thus costs almost no slot, even at over three times the scenario's round trip, and the attempt had no gain that these runs could show. It was dropped. The
late transfers seem to need a shortage of CPU time as well.

**Test.** `test/knownbugs/cut-links-miss-slots/run.sh` is an expected failure. It depends on timing, and two further runs missed no slot.
