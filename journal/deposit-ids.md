# One ID per deposit, and no cursor without an origin

**Found by** an independent tester (a model), whose backfill credited 4,000 for deposits of 3,000.

**Problem.** The documented key of a deposit was its cursor. A cursor's index counts the deposits that one query selects, so two addresses' deposits in one block
shared a key, and a deposit had another key in a query for a set of addresses. To keep that key stable, release 0.3.0 also left the origin out of it, so it resumed on the wrong ledger.

## The ID

| Option | Result |
|---|---|
| Height and index among all deposits of the block | A transfer proof and an index row lack that index, so `trustIndex` and REST would need whole blocks or a new index format. |
| The transaction ID | The destination does not record a transfer's, so the key would be missing while the source is down or pruned. |
| Channel and sequence | Index rows lack both. |
| A send's transaction ID; a transfer's batch digest and packet index | **Chosen.** Blocks, proofs and the stored index rows already have these. |

The options were compared by reading, and none was measured. The ID omits the network, because a network file of release 0.1.0 has no network ID, and a key must not change when the file gains one.

## The cursor

A cursor without an origin names no block hash, so nothing can verify it. Followers refuse it, and the message gives the bound text. Only the start of the ledger is exempt, since it skips nothing.
The command line still takes a bare height, which no release printed as a cursor. The example exchange binds its stored cursors itself, because its database names the network and the ledger.

A network file without an ID gave the origin `kestrel`, which fitted every such network. Its cursors now hash the genesis time and the pinned validators.
A statement's `next_cursor` had the same fault, and now holds a digest of the network, the ledger and the address.

**Cost.** A follower that stored a cursor without an origin stops once, until its operator replaces the text. A program that keyed deposits by their cursors must not read those blocks again.

**Tests.** `TestDepositIDIsUniqueAndIndependentOfTheQuery`, `TestCursorWithoutOriginIsRejectedWithItsReplacement`, `books.txtar`, `deposits_cursor.txtar`, `deposits.test.ts`.
