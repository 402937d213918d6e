# `network upgrade` changed the network file's mode

**Found by** an independent tester (a model).

**Symptom.** Under umask 077, a file of mode 0644 became 0600, which services of other users cannot read.

**Cause.** The command replaces the file with a new one.

**Fix.** The new file gets the old one's mode. Its owner is still the user who runs the command.

**Test.** `TestUpgradeAddsOnlyTheIDOfTheMatchingGenesis` in `internal/genesis/networkfile`.
