# Transfers miss a slot while links between validators are cut

**Found by** the benchmark harness.

**Symptom.** In `scenarios/cut_links.json` on eight cores, 6 to 213 of about 96,000 transfers were saved a block late in four
runs. The slowest credit took 15.83 s. Release 0.2.0 took 27 to 37 s.

**Cause.** Not traced. [bundle-exchange.md](bundle-exchange.md) has the causes that are fixed.

**Fix.** None tried for the remainder.

**Test.** `test/knownbugs/cut-links-miss-slots/run.sh` is an expected failure. It depends on timing, and two further runs missed no slot.
