// Package ledgerstatus queries and prints the state of each ledger at its latest block: its height, its supplies, its
// protocol version and the light client of its counterparty.
//
// The status, light-client and governance commands share these reports. An unavailable ledger does not hide the report
// of the other one.
package ledgerstatus
