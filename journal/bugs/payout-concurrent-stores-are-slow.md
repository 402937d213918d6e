# Leads: slow `payout` runs with separate stores

**Found by** independent testers (models). Neither lead is a bug.

**Two of three concurrent runs reached a timeout of 120 s.** Three runs of one key, each with its own store and row and no timeout, ended after 1, 120 and 240 s.
Each row was paid once.
Only the first [announcement](../payout-announcements.md) may submit. The other stores have signed, and replace a transaction only once it has expired.
That rule prevents double payments, so the delay stays, and Payouts states it.

**A latest store that began at `--first-height` leaves the search quadratic.** By reading, it does; it was not timed. No event shows a nonce, so each new ID must be
compared with each payment whose ID no store has. That is the documented cost, and the answer is right.
