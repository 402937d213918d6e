# No test covered the gateway's check of `ClosedAt`

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** No test failed if `proveChannelOpen` ignored `ClosedAt`. A gateway could then call a [pinned](pinned-transfer-has-no-state.md)
ordered transfer `saved` after its refund. The check itself was right.

**Test.** `TestChannelIsOpenOnlyForTransfersBelowClosedAt`. It fails without the comparison, and with `<=` for `<`.
