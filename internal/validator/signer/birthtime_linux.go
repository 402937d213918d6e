package signer

import "golang.org/x/sys/unix"

// readBirthTime returns the creation time of the file at path in nanoseconds, or 0 if it is unknown.
func readBirthTime(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}
