# A large burst of sequenced TypeScript payments is slow: no wrong answer

**Found by** an independent tester (a model): 2,000 concurrent payments took 98 s, so a larger burst might outlast its validity.

**Run.** Concurrent `submitAndWait` calls of one client, with a validity of 120 s and four validators, on a 32-core machine whose load
average was between 15 and 210. Every payment of these runs gave `executed`, also where its wait outlasted the validity.

| Payments | Through three gateways | At validators alone |
|---|---|---|
| 2,000 | 27 s | 76 s |
| 3,000 | Not run | 276 s |
| 4,500 | 89 s | 140 s |

One more run of 4,500 at validators, during the highest load, was stopped unfinished after 8 minutes. It did not log its progress, so a wait without
bound in a process that lacks CPU is not ruled out. The client used a whole core: without a gateway, each wait downloads and verifies its block's events.
A payment that does expire gives `not_included`, and `validityMs` can be five days.

**Tried.** At most 32 concurrent polls per validator. Side by side, 3,000 payments took 120 s instead of 276 s, but 4,500 took 145 s instead of 140 s.
Polls that are queued for a silent validator would fail over later, so it was left out.
