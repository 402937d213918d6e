# The custody service on two writable databases

**Problem.** If a PostgreSQL standby is promoted while its primary still accepts writes, replicas can work on both. The side that was promoted cannot tell a silent replica from a dead one, so it waits
until earlier transactions have expired and then accepts withdrawals, as the other side still does. An expected failure showed both results on real servers: 200 are paid under
a daily limit of 100, and one ID is paid from both ledgers.

Each side still looks every new ID up on both ledgers, and reads the day's payments from the blocks every 5 s. The damage is therefore limited to withdrawals that one side accepts before it has
seen the other's in a block. The same ID on the same ledger never pays twice.

**Release 0.4.0** built none of these designs.

| Design in which the ledger decides | Why not |
|---|---|
| A hash of the ID selects the ledger | The request selects it, because the funds and the denom are those of one ledger. |
| A payment from the second ledger first cancels its ID on the first | It adds a block of Kestrel, 2 s, to a p99 of 14.1 s whose target is 15 s. It doubles the fees, needs funds on both ledgers, and does nothing for the limit. |
| Each side compares the blocks with its own rows, and stops at an unknown payment | The first payment of each side is already made by then, and other programs may share the key. |
| A replica on a promoted server cancels an ID that names the previous PostgreSQL timeline, and each replica looks up that of its own between signing and submitting | Two standbys that are both promoted get the same timeline, and two separate databases have none in common. A restored copy of an earlier timeline could never pay again. |
| A lease of numbered terms, each a cancelled ID. A replica that settles by expiry takes the next term first, and each submission checks that no later term exists | This one is sound, and is the one to build. Its costs follow. |

With the lease, every start of a lone replica pays a fee that no withdrawal explains. The service cannot pay at all if an external signer's policy refuses that cancellation, and an empty wallet cannot take a term.
Each submission needs a lookup on both ledgers. Replicas of one database must agree on who takes a term, or they displace each other forever, and a replica that regains the lease must look up and check all
its withdrawals again. That is a second protocol beside the sessions of `replica.go`, in which an independent tester (a model) found two faults. It needs such tests too.

**What prevented it in 0.4.0.** With `synchronous_standby_names` set, a primary commits nothing once its only standby is promoted, and a replica submits only after a commit. In one run of that setup, the
replica on the old primary answered 503, and only the other one paid. With one paying ledger and no `per_day`, the ledger decides everything anyway.

## The fix

Two of the rejected designs are now built, at the costs above, because each closes one half.

- **The daily limit** has the lease of terms (`withdrawals/lease.go`). Only a ledger with a `per_day` limit needs it. No ledger checks a term, so a new holder outwaits the transactions of the previous one.
- **One ID on both ledgers** is closed by the claim on the key's home ledger, which [`payout` makes too](one-text-one-payment.md). A lease would not have covered `payout`, or a wallet without a limit.

The tests are the cases of `TestService` on two primaries: the limit holds, an ID pays once, and a cancellation is true. While a key has no home ledger, two databases can each claim one ID on the
other's ledger. Neither pays it then, and both report it as `cancelled`.
