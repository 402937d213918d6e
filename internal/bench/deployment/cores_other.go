//go:build !linux

package deployment

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

// ReserveCores fails unless coreCount is 0, because only Linux confines a process to cores.
func ReserveCores(_ []*devnet.Process, coreCount int) error {
	if coreCount > 0 {
		return errors.New("gateway_cores requires Linux")
	}
	return nil
}
