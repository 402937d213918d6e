# Under systemd, a gateway's backup held only a symbolic link

**Found by** an independent tester (a model).

**Symptom.** `cp -a`, `cp -r` and `tar` of `/var/lib/proofrelay-gateway` copied only a link. The restored gateway lacked every pruned block.

**Cause.** With `DynamicUser=yes`, systemd keeps a `StateDirectory` in `/var/lib/private`.

**Fix.** The unit has the static user `proofrelay-gateway`, and states the sandbox settings that `DynamicUser` implied. The validators' user would
have let a public gateway read validator keys. The explorer keeps its dynamic user: it has no key, and no documented backup.

**Test.** `TestGatewayUnitHasAStaticUserThatOwnsItsKey` in `test/systemd`. The new unit has not run under systemd. That systemd moves existing data
back and changes its owner is from its source and manual.

**Cost.** An upgrade needs one `useradd`.
