# Leads without a reproduction

Independent testers and developers (models) noted these from reading, or from one observation. None has a test yet.

| Area | Lead |
|---|---|
| Relayer | The fork check confirms unproven listings of roots and receipts by endpoint. Behind gateways, one lying validator may hide a fork from the single check of `--once`, or cause a false alarm. |
