# Two `payout` runs paid one ID from both ledgers

**Found by** an earlier review (a model), and listed as a known issue of release 0.4.0.

**Symptom.** With separate state directories and `--ledger`, a run paid an ID that was pending on the other ledger, or paid there while that ledger was unreachable.

**Cause.** Only a local file and a rule about funds kept runs apart, and `--ledger` bypassed the rule.

**Fix.** A run on a key's other ledger first claims the ID on its home ledger, and no run pays without both ledgers. See [one-text-one-payment.md](../one-text-one-payment.md).

**Test.** `TestPayoutExcludesAPendingRowOfTheOtherLedger`, and `TestPayoutSignsNothingWhileTheOtherLedgerIsUnreachable`.

**Cost.** One fee per key, a fee on the home ledger for each row of the other, and no payment while either ledger is down.
