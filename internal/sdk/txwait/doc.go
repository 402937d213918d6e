// Package txwait submits a transaction and follows it until it reaches a state.
//
// Package waitrule is a state machine without I/O that decides when a wait watches, probes or queries. This package
// performs those actions (wait_runner.go) and verifies their answers. A watch streams proofs from a gateway
// (wait_gateway.go) or long-polls a validator (wait_validator.go). A query asks a quorum through package txquery
// (wait_query.go).
//
// Invariants:
//   - The status of a wait never returns to an earlier stage, although its watches and queries overlap.
//   - A watch advances the stage only with a proof. A claim without one, such as a rejection, starts a query.
//   - The failure of a watch never ends a wait. It only moves the wait to another endpoint, or starts a query.
package txwait
