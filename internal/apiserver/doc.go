// Package apiserver is the HTTP server of the public API, for validators and gateways. It serves gRPC, gRPC-Web and
// Connect (HTTP JSON) on one port.
//
// A request passes these steps:
//
//  1. [Server.Serve] accepts the connection and makes the TLS handshake, if TLS is enabled. A gateway's WebSockets stay
//     in the event loop (upgrades.go), and net/http gets every other connection.
//  2. The router of [Server.NewLedgerRouter] selects the class of the procedure. Package admission applies the rate
//     limits and charges the request to the memory budget of that class.
//  3. A node that is not ready answers `unavailable` without reading the request. The status, health checks, reflection
//     and archive files stay available, and so do a gateway's proofs of past blocks.
//  4. Package apicodec checks how much memory the message would occupy, and decodes it for the handler.
//
// Invariants:
//   - Every route is wrapped by package admission. A caller that adds a route beside the ledger's router must wrap it.
//   - Each of the [Classes] has its own memory, so relayers, queries and submissions cannot starve each other.
//   - Compressed requests are not accepted, because they would evade the memory budget.
//   - An unexpected error is logged and not returned to the client, because it can contain local paths.
package apiserver
