package txbuild

import (
	"cmp"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// WindowOptions has the durations of the payments of package payout.
type WindowOptions struct {
	// Validity is how long a block can include each transaction, at most protocol.MaxValidity. Zero selects DefaultValidity.
	Validity time.Duration
	// Timeout is how long each transfer can be credited. Zero selects DefaultTimeout.
	Timeout time.Duration
}

// Validate returns the rejection with which signing would refuse every payment that has these durations, or nil.
func (o WindowOptions) Validate() error {
	return cmp.Or(validateValidity(cmp.Or(o.Validity, DefaultValidity), protocol.MaxValidity), validateTimeout(cmp.Or(o.Timeout, DefaultTimeout)))
}
