# Customers' traffic kept an approved governance operation out of the ledger

- **Found by** an independent tester (a model). At a limit of 5 transactions/s and 50 offered, an approved pause expired after 2 minutes.
- **Cause.** The pool's overload limits applied to governance as to any sender, and refused a whole request unparsed. Below 8/s, every sender also counted as dominant, so the ledger ran at a quarter of its rate.
- **Fix.** Governance is exempt from those limits, also in a gateway's mixed request. Its own limits on approvals and pooled operations remain. It gets a bundle of its own, which a proposer
  puts before the backlog. One plain transaction never makes a sender dominant.
- **Tests.** `TestGovernancePassesAnOverloadAndItsBacklog`, `TestOneTransactionIsNotDominantAtALowRate`. Under the same load, three operations took 2, 4 and 4 s.
- **Cost.** Each submitted transaction is decoded once more, outside the pool's lock.
