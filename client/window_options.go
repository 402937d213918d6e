package client

import "time"

// WindowOptions has the durations of the payments of package payout.
type WindowOptions struct {
	// Validity is how long a block can include each transaction, at most protocol.MaxValidity. Zero selects DefaultValidity.
	Validity time.Duration
	// Timeout is how long each transfer can be credited. Zero selects DefaultTimeout.
	Timeout time.Duration
}
