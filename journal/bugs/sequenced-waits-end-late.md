# Waits for used or expired sequences end late: bounded delays

**Found by** independent testers (models): `not_included` for a used sequence came up to 47 s late through gateways, and, by reading,
sequences that expire unused might end one per second in TypeScript.

**Used sequences.** Ten TypeScript and ten Go waits observed unsubmitted transactions through three gateways for 90 s. Other transactions then
used their sequences. All gave `not_included`: TypeScript after 1 to 38 s, and Go after 140 to 193 s. A gateway's watch does not follow the
account, and an overdue wait backs off to one probe per 16 to 48 s. TypeScript checks the sequence at each probe, and Go at every sixth, so
the bound is about five minutes. A status query gives the state without that delay. No answer was wrong, and the backoff spares a stalled ledger,
so it stays.

**Expired sequences.** Not reproduced. 100 concurrent TypeScript waits for expired transactions ended within 2 s through gateways, and within 13 s
at validators alone. With every submission dropped and a validity of 8 s, they ended within 26 s. Each watch proves the expiry itself, without
the query that a predecessor defers.
