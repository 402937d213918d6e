// Package tracking holds the parts that commands use to follow a transaction: the flags --wait and --wait-timeout, the
// progress lines, the report of a transaction's status, and the exit code of its outcome.
//
// A timeout ends only the wait. It has console.ExitUnavailable, and never shows that the transaction failed.
package tracking
