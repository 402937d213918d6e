# Webhooks ignored a Retry-After that is a date

**Found by.** An independent tester (a model).

**Symptom.** A receiver that asked for a retry in 10 s, as an HTTP date, got it after 1 s.

**Cause.** Only a number of seconds was parsed.

**Fix.** Both forms are parsed.

**Test.** `TestRetryAfterIsSecondsOrADate`.

**Cost.** None.
