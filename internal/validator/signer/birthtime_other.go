//go:build !linux

package signer

// readBirthTime returns 0, because the copy tools of other systems preserve a file's creation time.
func readBirthTime(string) uint64 { return 0 }
