# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Gateway | While a validator that may have older blocks is paused, statements from height 1 stay `unavailable`. |
