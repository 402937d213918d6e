# A cold sweep emptied the home ledger, which stopped the other ledger's withdrawals

**Found by.** An independent tester (a model), on the commit that adopted the shared resolver.

**Symptom.** With `max_hot_amounts` of 0 on the home ledger, a withdrawal from the other ledger stayed `pending`, and so did its cancellation.

**Cause.** Both need a fee on the home ledger, and a sweep kept fees only for the withdrawals that were pending at that moment.

**Fix.** A sweep leaves at least 100 payment fees of each denom. The operator must still replace the fees that claims use up.

**Test.** `TestOnDevnet/an_excess_above_the_signer's_limit_is_swept_in_parts` of package `sweeps`.

**Cost.** A `max_hot_amounts` below 100 payment fees counts as that.
