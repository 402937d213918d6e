# Terms and claims had statement rows that the reconciliation rejected

**Found by.** An independent tester (a model), on the commit that added terms.

**Symptom.** Each term added a `withdrawal` row and a `deposit` row of one base unit to the hot wallet's statement, which matched no withdrawal, sweep or funding. Each claim did too.

**Cause.** Both are sends to oneself, and a statement lists both sides of a send.

**Fix.** The service's statements omit those two rows, whose sum is zero, and keep the fee's. `proofrelay statement` still lists them.

**Test.** `TestService/the_exact_spelling_of_an_ID_cannot_pay_again`.

**Cost.** None.
