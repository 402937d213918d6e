# Accounts that overspend displace busier senders without paying

**Open. Found by** a developer (a model), in a test of the fix for [cancelled sequences](cancelled-sequences-take-fee-priority-for-free.md). It was not shown
on real processes.

**Symptom.** Many new accounts each submit a few dozen transactions, and spend the same funds through another validator. A sender with more recent transactions
than each of them is refused, although the blocks have room.

**Cause.** The failing transactions are admitted before anything shows that they will fail, and rank above the busier sender. Their accounts are new, so no
penalty applies. By reading, transactions that expire just after their admission do the same.

**Tried.** The pool admits as much again as has failed, which protects senders of a few transactions. The failing accounts take that rate before a busier
sender can. [The design](../pool-resources.md#admission-without-payment) has the other options. Not built: ranking senders by the fees that they have paid,
which costs work for each executed transaction and refuses honest new senders, and a ledger rule that collects the fee of a failed transaction.

**Test.** `TestKnownBugOverspendingAccountsDisplaceABusierSender` in `internal/validator/mempool`.
