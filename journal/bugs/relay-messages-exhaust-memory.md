# GetRelayMessages exhausted a process's memory

- **Found by** an independent tester (a model). One address sent 1,000 JSON requests that each named one batch 128 times. A validator and a gateway passed 4 GiB within 7 s.
- **Cause.** No `RelayService` query was charged for its response before it was encoded, so all of them built and encoded 6 MiB at once.
- **Fix.** An interceptor, `admission.ChargeResponses`, charges every Connect query's response before it is encoded, unless the handler has reserved it already.
  Submissions are exempt, since a refusal after their effect would be a wrong answer. A response that is being built cannot be evicted, so at most four large ones per class
  are, and two per address (`BeginBuild`). A validator takes that slot before it builds messages or a page. The default page is always cached.
- **Rejected.** `BeginRead` would put relayers behind readers of a slow disk, and under a byte rate. A reservation for each message lets one address fill the budget with half-built responses.
- **Tests.** `TestResponseThatExceedsTheBudgetIsRefusedBeforeItIsEncoded`, `TestOneAddressGetsHalfOfTheBuildSlots`. The same flood peaks at 0.54 GB on the gateway and 0.63 GB on the validator.
- **Cost.** One more pass over each response to compute its size.

## Long lists

The model that fixed this found a variant. A list element can have 2 bytes on the wire and take hundreds in memory, so 8,000 concurrent requests of 2,048 keys or offers still reached 3.6 GB on a gateway
and 3.8 GB on a validator. The interceptor now charges 512 bytes per element beyond 16 before the handler runs, and refuses such a request if its address holds more of the budget than is free.
The same flood peaks at 0.68 GB. `TestListElementsAreChargedAndTakeAtMostHalfOfTheBudget` shows it.
