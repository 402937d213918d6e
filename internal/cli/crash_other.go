//go:build !linux

package cli

import "errors"

// forbidUsageExit needs Linux.
func forbidUsageExit() error { return errors.ErrUnsupported }
