# The explorer decided a transaction's state by itself

**Found by** independent testers (models). A declined transfer "may have been credited" while its destination was down, lists showed it as `saved`, and an expired
reference was `unknown` where REST said `not_included`. A transfer behind a declined one showed two refund times.

**Cause.** The explorer had its own copy of the gateway's lookup, without references and without the rule that a decline excludes a credit. The report
took its sentence's refund time from the channel's earliest timeout, and `declined.refund_time` from the transfer's own.

**Options.** Letting the page call REST was rejected, because `proofrelay explorer` serves no REST, and REST does not say what a transfer waits for.

**Fix.** The explorer calls REST's lookup in the same process, and lists call the part of it that needs no upstream. It keeps one rule, which the SDKs have too: an unreachable
destination makes a saved transfer undetermined, unless indexed blocks rule out a credit. One function in `statusreport` gives every refund time of a report, so `status --json` agrees with itself too.

**Limit.** A transfer proof does not show earlier packets, so REST's and the SDKs' refund time stays that of the transfer's own timeout. Their documentation says so.

**Tests.** `TestWaitingTransferNamesItsCause`, `TestReferenceOfAnExpiredTransactionIsNotIncluded`, `TestBrowserLooksUpAPastedReference`.
