# A bulk registration could answer 409 after it had written

**Found by.** A reviewer (a model), by reading, and then an independent tester (a model). Only the name of the latter find was kept.

**Symptom.** Concurrent requests asked for one address with different customers. The losers got status 409, but their other entries were stored.

**Cause.** The conflict was found by a read after the commit.

**Fix.** The insert violates a constraint for another customer, so the request changes nothing and reads again.

**Test.** `TestOnDevnet/a_refused_concurrent_request_changes_nothing` of package `deposits`.

**Cost.** None.
