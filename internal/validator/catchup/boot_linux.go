package catchup

import "os"

// readBootID returns a value that differs for each boot of each host, or "" if it is unavailable.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
