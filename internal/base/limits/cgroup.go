package limits

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// throttledAbove returns the lowest memory.high of the process's version 2 cgroup and its ancestors, or the largest
// number if there is none. The kernel all but stops a process that uses more. proc is where procfs is mounted.
func throttledAbove(proc string) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, dir := range cgroupFolders(proc, "memory") {
		text, _ := os.ReadFile(filepath.Join(dir, "memory.high")) // a missing file, like "max", sets no limit
		if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			lowest = min(lowest, high)
		}
	}
	return lowest
}

// cgroupFolders returns the folders of the process's version 2 cgroup, of its version 1 cgroup for a controller, and of the
// ancestors that it can see.
func cgroupFolders(proc, controller string) (dirs []string) {
	fs, err := procfs.NewFS(proc)
	if err != nil {
		return nil
	}
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups() // what cannot be read lists nothing
	mounts, _ := self.MountInfo()
	for _, group := range groups {
		for _, mount := range mounts {
			path, err := filepath.Rel(mount.Root, group.Path)
			_, mounted := mount.SuperOptions[controller]
			matches := group.HierarchyID == 0 && mount.FSType == "cgroup2" || mounted && slices.Contains(group.Controllers, controller)
			if !matches || err != nil || !filepath.IsLocal(path) {
				continue
			}
			for dirs = append(dirs, mount.MountPoint); path != "."; path = filepath.Dir(path) {
				dirs = append(dirs, filepath.Join(mount.MountPoint, path))
			}
		}
	}
	return dirs
}
