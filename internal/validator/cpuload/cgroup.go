package cpuload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// groupCounters describes a control group that has a CPU quota.
type groupCounters struct {
	// coreCount is the quota over its period.
	coreCount float64
	// usage is the cumulative CPU time of all the group's processes, in seconds.
	usage float64
}

// readGroups returns, by directory, the process's control group and its ancestors that have a quota.
// GOMAXPROCS cannot replace it: that rounds a quota up to at least 2 cores, and ignores the group's other
// processes. A file that cannot be read means no quota.
func readGroups(process procfs.Proc) map[string]groupCounters {
	memberships, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	groups := make(map[string]groupCounters)
	for _, directory := range listDirectories(memberships, mounts, "") {
		var quota, period, microseconds float64
		if scanFile(directory, "cpu.max", "%f %f", &quota, &period) && scanFile(directory, "cpu.stat", "usage_usec %f", &microseconds) {
			groups[directory] = groupCounters{coreCount: quota / period, usage: microseconds / 1e6}
		}
	}
	// Version 1 has separate controllers for the quota and the usage. A quota of -1 means none.
	usageDirectories := listDirectories(memberships, mounts, "cpuacct")
	for index, directory := range listDirectories(memberships, mounts, "cpu") {
		var quota, period, nanoseconds float64
		hasQuota := scanFile(directory, "cpu.cfs_quota_us", "%f", &quota) && quota > 0 && scanFile(directory, "cpu.cfs_period_us", "%f", &period)
		if hasQuota && index < len(usageDirectories) && scanFile(usageDirectories[index], "cpuacct.usage", "%f", &nanoseconds) {
			groups[directory] = groupCounters{coreCount: quota / period, usage: nanoseconds / 1e9}
		}
	}
	return groups
}

// listDirectories returns the directory of the process's group, then those of its visible ancestors.
// controller selects a version 1 hierarchy, or that of version 2 if it is empty.
func listDirectories(memberships []procfs.Cgroup, mounts []*procfs.MountInfo, controller string) (directories []string) {
	index := slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool {
		return slices.Contains(membership.Controllers, controller) || (controller == "" && membership.HierarchyID == 0)
	})
	if index < 0 {
		return nil
	}
	for _, mount := range mounts {
		_, hasController := mount.SuperOptions[controller]
		isHierarchy := (mount.FSType == "cgroup" && hasController) || (mount.FSType == "cgroup2" && controller == "")
		// A container may see only its own subtree, whose path is the mount's root.
		relative, err := filepath.Rel(mount.Root, memberships[index].Path)
		if !isHierarchy || err != nil || !filepath.IsLocal(relative) {
			continue
		}
		for ; relative != "."; relative = filepath.Dir(relative) {
			directories = append(directories, filepath.Join(mount.MountPoint, relative))
		}
		return append(directories, mount.MountPoint)
	}
	return nil
}

func scanFile(directory, name, format string, values ...any) bool {
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil {
		_, err = fmt.Sscanf(string(content), format, values...)
	}
	return err == nil
}
