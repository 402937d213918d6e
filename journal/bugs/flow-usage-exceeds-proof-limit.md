# Ordinary transfers made the flow usage unprovable

**Found by** an independent tester (a model).

**Symptom.** With 54 limited denoms and steady traffic, `governance propose freeze` and `transfer` failed with "18186 bytes exceed
the limit of 16384".

**Cause.** One value of the protocol tree held the histories of all denoms, and a proof embeds its value. It could grow to over 1
MB.

**Fix.** Each value holds eight denoms, so the largest fits `MaxStateValueSize`. A client reads only the pages that have a limit,
which costs one query for each.

**Test.** `TestLargestFlowUsageIsStoredInProvableValues` in `protocol`.
