# `jq -e` of release 1.6 succeeds on empty input

**Found by** an independent tester (a model).

**Symptom.** A wait on `COMMAND | jq -e` can end when the command prints nothing.

**Fix.** The scripts of `test/knownbugs` with that form had been removed with their bugs. `test/upgrade/generate_version1.sh`, the only other use, now
compares the output with `true`.

**Test.** None: that script regenerates a fixture with release 0.1.0.
