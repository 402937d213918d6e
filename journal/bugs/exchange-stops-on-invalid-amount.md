# One invalid amount stopped the example exchange

**Superseded** by [the custody service](../custody-deposits.md), which replaced the example exchange in Go and its tests.

**Found by.** An independent tester (a model).

**Symptom.** A request with the amount `"-5"`, or without an ID, ended the program at each start. Later requests were not paid.

**Cause.** An invalid value was treated like malformed JSON.

**Fix.** The ID and the amount are decoded separately, and the request is closed as `invalid`. An invalid amount passes through the payer
as zero, so an ID that a block has paid is still a conflict.

**Test.** `TestUndecodableIDOrAmountIsClosedAsInvalid`.
