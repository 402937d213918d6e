# In an overload, `cancel` selected a fee denom that the account could not pay

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** An account with 10 `ukes` and ample `uusd` was refused a cancel of 24 `ukes`.

**Cause.** The denom was selected by the lowest fee, and the estimate was signed.

**Fix.** It is selected by the estimate, times the number of spellings.

**Test.** `TestFeeDenomCoversTheEstimate`.

**Cost.** None.
