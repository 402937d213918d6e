# What one caller can hold, reset or delay

A developer (a model) read the public routes for this. Rows without a link are from reading alone.

| Routes | What one address can do | Bound |
|---|---|---|
| All | Open connections for their request rate | [Fixed in part](bugs/connections-multiply-request-rate.md) |
| All but streams | Hold memory in a blocked handler: a future height at a gateway, `GetStatement`, a first page of `GetBalanceProofs`, a throttled offer or upload, an upstream query | [Fixed](bugs/blocked-handlers-hold-a-budget.md): half of the class |
| `WaitForBlock`, `WaitForListings`, other long polls | Hold memory for 30 s | They are evictable. Other pages cannot displace a validator's default listings. |
| `GetTransaction`, `GetBatchEvents`, `GetBlockEvents`, `GetEventBodies`, `ListValidatorSetChanges`, `GetSentBatch`, `GetTransferProof`, `GetStatement`, REST and explorer lookups | Hold read slots | Half of them, and a byte rate |
| `GetStatus`, `GetHeader`, `GetTips`, `GetCoverage`, health, reflection, the explorer's overview | Repeat a small or shared answer | The request rate |
| `GetBalances` | Join a gateway's merged request | Its `min_height` is checked before it joins. |
| `GetBalanceProofs` | Pin states | Pins are spaced in time, and none is displaced. |
| `GetStateProof`, `ListChannels`, non-inclusion at a gateway | Use the upstream rate, and clear the cache by filling it | A tenth of the rate. A cleared answer costs one query. |
| `GetBlock` at a gateway | Queue ahead of others | [Fixed](bugs/block-downloads-queue-behind-one-client.md) |
| `SubmitTransactions`, `POST /v1/transactions` | Fill the backlog | Half of a gateway's, and a quota at a validator |
| The same, with governance | Use a gateway's quota, and delay wallets' batches | [Fixed](bugs/approvals-use-up-gateway-quota.md). Only the request rate and the backlog bound a gateway's CPU time for approvals. |
| `ConfirmSubmissions` | Submit without authentication | Every 8 transactions count as a request, under the caller's submission quotas. |
| `WatchTransaction`, REST events, `/v1/wallet` | Hold watches, and entries of a forwarded batch | Half of the watches, with eviction; 16 of 256 entries |
| `/v1/wallet` | Take all 8,192 background slots | Other sockets then run their requests one at a time. |
| Relay listings, `GetRelayMessages`, `GetWatermarks` | Hold build slots or a gateway's upstream tokens | Half of the slots; tokens alternate by address, and [its waiting requests are bounded](bugs/throttled-uploads-delay-other-ledger.md). Canceled entries: [fixed](bugs/canceled-relay-requests-stay-queued.md) |
| `GetRelayMessages` | Use the four prefetches of a chunk | Others download after their offer instead. |
| `OfferRelay` | Delay an upload, or a proposal | 300 ms per key. Consensus [bypasses the offers' queue](bugs/offers-halt-ledger.md). |
| `SubmitRelay` | Hold upload memory, or reset a relayer's record with 4,096 connections | [Half of the memory](bugs/blocked-handlers-hold-a-budget.md) once received. The relayer is new again until its next delivery. |

With 4,000 goroutines offering 256 missing keys each in a loop, on 4 cores of a busy machine, the slowest of 200 calls of `ListCandidates`
took 13, 57 and 43 ms in three runs.
