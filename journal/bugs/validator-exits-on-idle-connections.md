# Idle API connections ended a validator

- **Found by** an independent tester (a model). With a limit of 4,096 open files, 4,200 idle connections caused an exit with `too many open files`.
- **Cause.** A validator kept 4,096 connections whatever its limit was. Only gateways read it.
- **Fix.** Both use `Limits.FitOpenFileLimit`. A validator reserves 2,048 descriptors for its files and other listeners. Those were already bounded: 512 for consensus, 512 for peer handshakes and 64 for metrics.
  The peer listener already retries a failed accept.
- **Test.** `TestConnectionsStayWithinTheOpenFileLimit`.
- **Limit.** The API keeps a quarter of the descriptors at least, so below a limit of 2,731 the reserve is smaller.
