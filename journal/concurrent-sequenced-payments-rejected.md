# Concurrent waits for consecutive sequences end with `wrong_sequence`

**Found by.** An independent tester (a model).

**Symptom.** Of 500 concurrent TypeScript `submitAndWait` calls, made in order, 480 threw `wrong_sequence`. By reading, Go's `SubmitAndWait` does the same.

**Cause.** Requests overtake each other, a validator's pool rejects a gap, and that rejection ends the wait.

**Fix.** Open. In one attempt, a rejected wait resubmitted its predecessors one at a time, and continued while they ran. None of the 500 was then
rejected, but some expired as `not_included`. Resubmitting the predecessors in one request is untried.

**Test.** The expected failure `concurrent-sequenced-payments-rejected`.
