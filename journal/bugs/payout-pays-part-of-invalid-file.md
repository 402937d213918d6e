# `payout` paid part of an invalid file

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** The last of 5,101 rows transferred a denom that the destination had not listed. The others were paid, and the run exited with 3.

**Cause.** The check before the first round had its own subset of the rules of signing.

**Fix.** `markInvalidEntries` builds each row's operation as signing does. The check also covers the source's pause and outflow quota.

**Test.** `internal/cli/testdata/payout.txtar`, `TestReservedMemoAndShortWindowAreRefused`.
