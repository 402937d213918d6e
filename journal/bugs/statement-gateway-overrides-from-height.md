# One gateway replaced a statement's `--from` height

**Found by** an independent tester (a model).

**Symptom.** `--from HEIGHT --to TIME` listed 1 of 5 deposits, with exit code 0.

**Cause.** The client raised the first height to a gateway's, and checked the start only if it was a time.

**Fix.** `Statement.resolveRange` converts times to heights with verified headers only, and takes no height from a gateway.

**Test.** `TestGatewayCannotChangeAStatementsPeriod` in `client`.
