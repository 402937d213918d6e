// Package querycmd implements the commands that read verified state and history: status, balance, deposits, statement
// and verify.
//
// None of them signs anything. The SDK verifies the answers; this package selects the accounts and ranges, formats the
// results, and reads and writes proof files.
package querycmd
