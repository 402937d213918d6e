# Transactions that a gateway rejects by itself cost their client nothing

**Found by** an independent tester (a model).

**Symptom.** A tester noted that one address's unfunded requests fill a core. On a gateway with one core, unfunded transactions took 28% of it in single requests, and 53% in requests of 16.
Requests of 2,048 expired transactions took 97%, at 285,000 lookups in the index per second. Balance reads of another address succeeded in each case, within 51 ms. Each figure is one run with an empty index.

**Cause.** Only forged transactions, and those that validators rejected, counted toward the limit of failed transactions.

**Fix.** Every transaction of a heavy request that the gateway does not forward counts too, including an expired one that has executed.

**Test.** `TestFailuresBlockOnlyTheHeavyRequestsOfTheirAddress`.

**Cost.** A client can resubmit 4,000 expired transactions per second in bulk. Requests of up to 16 stay bounded only by the request rate, because wallets and other gateways send those.
