# The default memo published each withdrawal's ID

**Found by.** A reviewer (a model), by reading.

**Symptom.** The guide told backends to put the customer into the ID, so the ledger showed who withdrew how much.

**Cause.** The default memo was the ID.

**Fix.** The default is no memo. A request without one also matches a row or a payment whose memo is the ID, so repeating an earlier `PUT` is no conflict.

**Test.** `TestService/every_route_matches_the_OpenAPI_document`, `TestService/payments_of_other_programs_are_recognized`.

**Cost.** A backend that matches statement rows by memo must now send one.
