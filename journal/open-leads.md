# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| API | [The review of all methods](one-caller-review.md) lists what one caller may still hold. By reading, a flood of stalled upload bodies on over 600 connections can refuse a relayer of the same address, and one of relay queries can do so until that relayer has delivered. |
| Sequences | 2,000 concurrent sequenced payments took 98 s in TypeScript on a busy machine, so a larger burst may outlast its validity. |
| Exchange | A wrong `-first-withdrawal-height` given to 0.2.0 still stands for blocks that are pruned everywhere, or older than the network file's validator set. |
| Gateway | One address's flood made a one-core gateway refuse 9 of 66 WebSockets of another, in one of eight runs. While a validator that may have older blocks is paused, statements from height 1 stay `unavailable`. An unreadable write-ahead log is reported as damaged. |
| Upgrade | `status` advises activating protocol version 3, which is unreleased. |
| Exchange | An archive that answers probes of one block but fails full pages may keep `creditEarlierDeposits` looping. With only gateways listed, blocks that they have not copied yet may be recorded as pruned. |
| Payouts | Of three concurrent runs with separate stores, two reached their 120 s timeout, once. A latest store that began at `--first-height` probably leaves the search quadratic. |
