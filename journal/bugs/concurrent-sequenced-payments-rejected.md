# Concurrent waits for consecutive sequences ended with `wrong_sequence`

**Found by.** An independent tester (a model).

**Symptom.** Of 500 concurrent TypeScript `submitAndWait` calls, made in order, 480 threw `wrong_sequence`. Go's `SubmitAndWait` did the same.

**Cause.** Requests overtake each other, a validator's pool rejects a gap, and that rejection ended the wait.

**Fix.** Each client knows its running waits with sequences. While another one submits the previous number, a rejection ends no wait.
Instead the client submits all of that sender's transactions in one request, in order, at most twice a second. Once a number is
rejected, the higher ones get their rejections at once. An earlier attempt resubmitted the predecessors one at a time, and some expired.

**Tests.** `TestConcurrentWaitsForConsecutiveSequencesExecuteUpToAGap`, and its counterpart in `version3.test.ts`.

**Cost.** Any rejection of a sequenced transaction is reported only after the wait for its predecessor has seen an inclusion or ended.
Separate clients and REST requests must still submit in order.
