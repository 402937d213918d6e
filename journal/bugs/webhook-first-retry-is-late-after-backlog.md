# Behind a backlog, a webhook's first retry came late

**Found by.** An independent tester (a model). Only the name of the find was kept, so the symptom below is a reconstruction.

**Symptom.** With a slow receiver and many queued events, the first retry of a refused event did not come after the documented second.

**Cause.** A worker claimed 512 events, and released a failure only with the whole claim. It returned those that it had not started, which then preceded the retry. Each such return also counted as an attempt, and doubled the event's first delay.

**Fix.** A worker claims as many events as it starts to post in about a second. An event that it returns unstarted keeps its count of attempts.

**Test.** `TestFirstRetryIsPromptBehindABacklog` and `TestQueueRepeatsEachTaskUntilItIsCompleted`.

**Cost.** More claims, and so more commits, while the receiver is slow. A retry still waits for a free request slot, and behind older retries.
