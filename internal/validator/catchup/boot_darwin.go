package catchup

import "golang.org/x/sys/unix"

// readBootID returns a value that differs for each boot of each host, or "" if it is unavailable.
func readBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
