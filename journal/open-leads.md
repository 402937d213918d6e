# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Sequences | 2,000 concurrent sequenced payments took 98 s in TypeScript on a busy machine, so a larger burst may outlast its validity. |
| Gateway | While a validator that may have older blocks is paused, statements from height 1 stay `unavailable`. |
