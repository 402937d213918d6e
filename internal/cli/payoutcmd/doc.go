// Package payoutcmd implements "proofrelay payout", which pays each row of a CSV file exactly once.
//
// Package payout decides what to sign and when. This package reads the file, opens the store, shows progress, and maps
// the rows' states to a report and an exit code.
package payoutcmd
