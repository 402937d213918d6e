//go:build !linux

package console

import "errors"

// forbidUsageExit needs Linux.
func forbidUsageExit() error { return errors.ErrUnsupported }
