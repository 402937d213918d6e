// Package mirror joins the parts that a gateway has for one ledger. The API handlers and the web page read everything
// through it.
//
// A [Ledger] connects five parts. Its source queries the upstream endpoints, its follower copies verified blocks from
// the source into its index, its hub wakes the clients that wait for those blocks, and its submitter forwards
// transactions. A [Pair] holds both ledgers, because a transfer starts on one and is credited on the other.
//
// The package also answers the queries that need more than one part. The gateway executes no blocks, so current
// balances and parameters are proven by the upstream endpoints. Past balances are computed from proven balances or a
// balance snapshot, and the changes in the index. The use of a payment ID is looked up at the validators, and then
// proven from the index.
//
// A height that the index lacks is either pending, which means that the follower may still copy it, or pruned. A read
// of a pending height gets a retryable error (see [Ledger.CheckCopied]), so that no client takes an unfinished copy for
// the end of the history.
package mirror
