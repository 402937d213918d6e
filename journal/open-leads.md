# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Exit codes | Code 2 is still possible from a panic of a container's first process. |
| Signer | A restored copy from before a key's first vote, which the trust model excludes, signed one position twice after a snapshot. |
| Validator | In 1 of 88 SIGTERM hand-overs, 650 of 900 accepted transactions had not executed after 4 s (150 graceful stops during submissions, in one process on a busy machine, lost none). A snapshot download starts over after a timeout or the loss of its source. Lost bodies below the newest checkpoint are not fetched again. |
