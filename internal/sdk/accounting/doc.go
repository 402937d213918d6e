// Package accounting derives deposits and account statements from the verified blocks of a ledger.
//
// A follower of deposits reads every block from its Cursor on and yields one page for each. A Statement starts from
// balances that a header proves, and applies or reverts the rows of the blocks between that header and its range. Package
// statement has the rules that turn events into rows, which the gateway's index uses too.
//
// Invariants:
//   - A follower never skips a block, and refuses a cursor of another ledger or network.
//   - A deposit has the same ID in every query and statement.
//   - The opening balances of a statement plus its rows equal its closing balances. Its Completeness names the evidence
//     that no row is missing.
package accounting
