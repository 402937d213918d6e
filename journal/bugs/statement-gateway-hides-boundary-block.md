# One gateway removed the first block of a statement by time

**Found by** an independent tester (a model).

**Symptom.** A gateway that added 1 to the resolved start hid a deposit, with exit code 0.

**Cause.** The client took the later of two gateways' starts, and tolerated half a block interval.

**Fix.** `Statement.resolveRange` converts times to heights with verified headers only, and takes no height from a gateway.
[verified-statements.md](../verified-statements.md) has the design.

**Test.** `TestGatewayCannotChangeAStatementsPeriod` in `client`.
