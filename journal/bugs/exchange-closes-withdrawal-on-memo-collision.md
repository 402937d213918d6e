# The exchange took any memo of its wallet for a withdrawal ID

**Superseded** by [payout on payment IDs](../payout-on-payment-ids.md), which removed tests that this entry names.

**Found by.** An independent tester (a model).

**Symptom.** Another program paid from the hot wallet with memo 18. Withdrawal 18 was then closed unpaid.

**Cause.** Attribution by memo did not check the nonce, and a conflict was stored as an outcome.

**Fix.** `hasNonce` decides whether the payment was signed for that ID. It tries every possible expiry, so a changed `-validity` hides none. Another
program's payment is ignored, unless it equals the request: an operator may have paid it that way. That case and a reused ID stop the program, and the request
is not stored. Payments of protocol version 1, and those imported from an old database, are still attributed by memo.

**Test.** `TestMemoOfAnotherProgramIsNoWithdrawalID`, `TestLostOrRestoredDatabaseRepeatsNoWithdrawal`.
