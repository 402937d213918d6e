//go:build !linux

package slowdisk

import "errors"

func interceptSyncedWrites(func() error) error {
	return errors.New("the fault slow_disk requires Linux")
}
