# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Sequences | 2,000 concurrent sequenced payments took 98 s in TypeScript on a busy machine, so a larger burst may outlast its validity. |
| Exchange | A wrong `-first-withdrawal-height` given to 0.2.0 still stands for blocks that are pruned everywhere, or older than the network file's validator set. |
| Gateway | While a validator that may have older blocks is paused, statements from height 1 stay `unavailable`. |
| Upgrade | `status` advises activating protocol version 3, which is unreleased. |
| Exchange | An archive that answers probes of one block but fails full pages may keep `creditEarlierDeposits` looping. With only gateways listed, blocks that they have not copied yet may be recorded as pruned. |
| Payouts | Of three concurrent runs with separate stores, two reached their 120 s timeout, once. A latest store that began at `--first-height` probably leaves the search quadratic. |
