# Under systemd, a gateway could not read its keys

**Found by** an independent tester (a model).

**Symptom.** With `--operator-key`, the service restarted in a loop with `permission denied`.

**Cause.** A dynamic user cannot own a file of mode 0600. Also, `keys new` encrypts the key, and the gateway asked for a passphrase file but had no flag for one.

**Fix.** A [static user](systemd-gateway-backup-is-a-symlink.md), and `--passphrase-file` as in the other commands.

**Test.** `TestGatewayUnitHasAStaticUserThatOwnsItsKey` in `test/systemd`.
