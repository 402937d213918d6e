# Long polls took a gateway of 4 GB to 5.8 GB

- **Found by** an independent tester (a model), with 8,000 `WaitForBlock` requests per second from two addresses.
- **Cause.** The budget of these methods was 2 GiB for each ledger and listener, whatever the machine, and all budgets summed to over 10 GiB. A request was charged 16 KiB and took 24 kB.
- **Fix.** A request is charged 24 KiB. The budgets that depend on the number of wallets scale with the cores, as the limit of watches does. The budgets of one class share a pool of the size of one,
  and each keeps an eighth for itself. Each listener has its own pool for relaying. On 4 cores they sum to under 2.5 GiB, without the watches.
- **Rejected.** With one budget for both ledgers, requests that wait for a stalled ledger would starve the other.
- **Test.** `TestFullBudgetsFitAGatewayOfFourCoresAndFourGigabytes`. The same flood peaks at 1.06 GB.
- **Cost.** A gateway holds 2,730 concurrent state queries per core, and a validator 5,461 instead of 8,192. While readers of one ledger fill the history pool, a response above 16 MiB from the other must be retried.
