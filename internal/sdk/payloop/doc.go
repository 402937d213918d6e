// Package payloop makes each payment ID's payment at most once, and continues until its result is proven.
//
// payment_steps.go decides, as pure functions, what a payment needs next, and states the invariants of those decisions.
// payment_text.go selects the payment ID of a text, with the evidence of resolver.go and the transactions of auxiliary.go.
// payment_loop.go performs the steps in rounds, through packages txbuild, txwait and txquery. The loop stores nothing,
// because the ledger refuses a second transaction with one ID.
package payloop
