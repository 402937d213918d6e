// Package denomtable queries and formats the parameters of a ledger's denoms.
//
// Governance can list and change denoms after a network file was written, so commands take minimum fees, symbols and
// limits from the ledger.
package denomtable
