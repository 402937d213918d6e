# A withdrawal to the hot wallet itself was paid, but never became a deposit

**Found by.** An independent tester (a model). Only the name of the find was kept, so the symptom below is a reconstruction.

**Symptom.** An exchange that receives deposits at its hot wallet, by memo, paid one customer's withdrawal to another. The withdrawal was `paid`, and no `deposit` event followed, although the guide promised one for every registered address.

**Cause.** A send to oneself moves nothing, so no reader of deposits reports it. Otherwise its owner could repeat one deposit without end.

**Fix.** Admission refuses such a withdrawal with `receiver_not_allowed`, so the backend can return the amount or book it internally. Reporting it instead would have made a rescan credit every earlier send of the hot wallet to itself.
A row that release 0.4.0 has already accepted is still paid without an event.

**Test.** `TestService/a_bad_request_changes_nothing`.

**Cost.** A request that 0.4.0 accepted now has status 422.
