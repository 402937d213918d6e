# One rate and one capacity per resource, and admission that nobody pays for

## Resources

The pool weighed a transaction by its scarcest resource, and had one rate and one capacity for that weight. Using up the smallest resource therefore
[refused everybody](bugs/heavy-requests-lock-out-all-customers.md).

| Option | Result |
|---|---|
| Admit a request only as far as it fits | Rejected on paper. 2,500 openings a second still take the whole rate, and concurrent requests at several validators still overshoot. |
| One shared weight of signatures and bytes, and limits for the rest | Rejected on paper. Transactions of 512 bytes would refuse plain ones while a block is half empty. |
| Buckets and a capacity for each of the ledger's five resources | Chosen. A sender's level still comes from its scarcest resource, as in dominant resource fairness, so a transaction needs one sketch update. |

Requests are still admitted whole. What one fee class has beyond its limit is no longer counted against a higher one, nor what heavy senders have beyond theirs against light ones.
That alone let [a backlog of openings](bugs/pooled-openings-refuse-other-senders.md) grow with each fee class, and count as other senders' transactions.
Plain payments, payments with an ID and all others get separate bundles, because a proposer repacks every bundle that needs a used-up resource.

## Admission without payment

A failed transaction pays nothing, and no pool can know that one will fail: a cancel, a transfer of the same funds through another validator, or an expiry can void it afterwards.
Only a ledger rule could collect its fee. The pool can keep it from [displacing others](bugs/cancelled-sequences-take-fee-priority-for-free.md).

| Option | Result |
|---|---|
| Penalize the sender | It exists, and a new account per chain evades it. |
| Refuse a cancel that voids more than it pays | Rejected on paper. A second validator accepts it before it has seen the chain, so only honest users would be refused. |
| Let such a cancel lose | Rejected. It is another exception to the promise that a cancel wins. |
| Return the tokens of each failed transaction | Rejected on paper. The sender takes them again, and nothing bounds the verification. |
| Raise the rate by what has failed, up to the priority share, and give it as a priority only to the lightest senders | Chosen. It protects wallets whatever voids the transactions. In the test, a sender that is busier than the voided ones was still refused in 57 of 80 requests. |
| While many sequences fail, admit successors of a payment with an ID only into spare capacity | Chosen too. That sender was then refused in none. |

The raised rate never exceeds a limit of the machines, because failed transactions do load them. Both rules begin one block after the first failures.
They apply to each resource. In `TestCancelledHeavyOperationsDisplaceNoWallet`, cancelled chains of openings, long memos or payment IDs get no wallet refused,
against about 58% of the requests without the two rules.
Accounts that overspend can still [displace a busier sender](bugs/overspending-accounts-displace-busier-senders.md).

## Cost

The pool's benchmarks, alternating three times with release 0.4.0 on 4 cores of a shared machine. They have plain transfers only.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkSubmit`, µs | 5.2, 5.6, 5.6 | 5.4, 5.5, 5.3 |
| `BenchmarkReceive`, µs | 4.4, 4.4, 4.3 | 4.5, 4.2, 4.4 |
| `BenchmarkReservations`, ns per transaction | 920, 934, 843 | 998, 988, 961 |
| Its rebuild, ms | 152, 145, 134 | 153, 186, 152 |

A second comparison ran at a load average of about 100 on 32 cores, before the fix for [a backlog of openings](bugs/pooled-openings-refuse-other-senders.md). Every pair of ranges overlaps, so it excludes only a large regression.

| Benchmark | Before | After |
|---|---|---|
| The pool's `BenchmarkSubmit`, µs | 8.3, 9.7, 9.1 | 10.4, 8.2, 9.0 |
| `BenchmarkReceive`, µs | 6.4, 8.4, 5.6 | 7.2, 7.5, 8.1 |
| `BenchmarkReservations`, ns per transaction | 1,617, 1,806, 1,616 | 1,877, 1,737, 1,647 |
| `BenchmarkBlock/zipf/propose`, µs of CPU per transfer | 3.5, 3.0, 3.9 | 4.3, 3.6, 3.1 |
| The gateway's `BenchmarkSubmit/wallets`, µs, nine runs | 6.2 to 10.6, median 7.6 | 6.7 to 11.6, median 9.2 |
| Its `batches`, µs, nine runs | 5.1 to 8.0, median 6.9 | 4.9 to 9.1, median 7.4 |

The gateway's higher median is unexplained: no code that a wallet's accepted submission runs in that benchmark was changed in its package.
