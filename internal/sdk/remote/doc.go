// Package remote sends requests to the untrusted validators and gateways of a ledger. It verifies no answer: the caller
// passes a Request that does, so a forged answer counts as a failure of its endpoint.
//
// An Endpoint is one ledger's API at one process, and a Group is all endpoints of one ledger. The two groups of a client
// share its Connections. Package endpoints schedules the attempts, and this package adds three kinds of query:
//
//   - QueryAny returns the first successful answer, which suffices for anything that has a proof.
//   - QueryQuorum collects answers from enough parties that one is honest, for claims such as "this is the latest block".
//   - SearchProof tries QueryAny first and then QueryQuorum, because absence has no proof.
//
// Invariants:
//   - A quorum counts parties, not endpoints, so all processes of one gateway operator count once.
//   - Every response has a size limit.
//   - A query is repeated only while endpoints lag, a quorum asks for a delay, or RepeatWhileLinking sees progress. After
//     any other failure of too many endpoints it returns an UnavailableError.
//   - Retries must not prolong an overload. Hedged requests draw on a budget, and a group whose gateways are saturated
//     fails quorum queries without a request until its backoff ends.
package remote
