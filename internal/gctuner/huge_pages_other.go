//go:build !linux

package gctuner

import "context"

// UseHugePages does nothing, since only Linux has transparent huge pages.
func UseHugePages(context.Context) {}
