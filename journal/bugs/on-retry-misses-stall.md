# `OnRetry` did not report a stall while a gateway kept the submission

**Found by** a developer (a model), by reading, in [the work on long halts](../explaining-a-long-halt.md).

**Symptom.** During a halt of the paying ledger, `SubmitAndWait` never called `OnRetry`, so a command printed no reason for its wait.

**Cause.** Only a failed watch called it. A gateway keeps a submission through a halt, and sends evidence of the halt instead of an error.

**Fix.** Evidence of an overdue block calls `OnRetry` with an `ErrUnavailable`, by the threshold of `proofrelay status`. The stall's length comes from the operators' signed times, or from how long
the wait has seen the same header, so a wrong local clock causes no report. TypeScript has no such callback.

**Test.** `TestOnRetryReportsAStallWhileAGatewayKeepsTheSubmission` in `client`.

**Cost.** None. It adds no request.
