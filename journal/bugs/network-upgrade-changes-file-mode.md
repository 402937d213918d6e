# `network upgrade` changed the network file's mode

**Found by** an independent tester (a model).

**Symptom.** Under umask 077, a file of mode 0644 became 0600, which services of other users cannot read.

**Cause.** The command replaces the file with a new one.

**Fix.** The new file gets the old one's owner, group and mode. If the user may not set that owner, it keeps the defaults of a new file.
A first version copied only the mode, so root locked a service's group out of a file of mode 0640, which another tester found.

**Test.** `TestUpgradeAddsOnlyTheIDOfTheMatchingGenesis` in `internal/genesis/networkfile`.
