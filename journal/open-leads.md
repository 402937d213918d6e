# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Exit codes | Code 2 is still possible from a panic of a container's first process. |
| Waits | Two channel commands took over 120 s beside a lying validator. Retired keys may prolong `repeatWhileLinking`, but by reading only for a query that no endpoint answers. |
| API | [The review of all methods](one-caller-review.md) lists what one caller may still hold. By reading, a flood of stalled upload bodies on over 600 connections can refuse a relayer of the same address, and one of relay queries can do so until that relayer has delivered. |
| Power loss | The run with a set change ended early, because `validator-set update` exited with code 4 while its ledger was down. |
| Submission | One validator that falsely accepted invalid transactions kept 9 of 12 commands waiting for over 30 s. By reading, `confirmRejections` lets any acceptance overrule a quorum's rejection, so such a wait can last until the expiry. That may explain the slow channel commands. Not tried. |
| Sequences | Through gateways and under faults, `not_included` for a used sequence came up to 47 s late. |
| Sequences | 2,000 concurrent sequenced payments took 98 s in TypeScript on a busy machine, so a larger burst may outlast its validity. |
