// Package upstream reads one ledger from validators or from other gateways. Its purpose is that the load on validators
// does not grow with the number of a gateway's clients.
//
// A [Source] shares requests in two ways. Identical queries join one request, whose answer is reused until the
// gateway's tip advances (shared.go). Reads of different accounts' balances are collected into one request
// (balances.go). The client that starts a query which is not cached pays for it from the quota of its address. When the
// total quota runs low, the heaviest addresses are refused first. The gateway's own queries are never refused.
//
// Invariants:
//   - Blocks, headers, balances and state entries are verified before they are returned. The methods whose names start
//     with Forward return one endpoint's unproven answer.
//   - A shared answer is immutable, because other callers hold it too.
//   - A shared request ends with the lifetime of the Source, so no client can cancel it for the others.
//   - An error for a client names no upstream address, because those may be private.
package upstream
