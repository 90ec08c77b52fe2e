// Package mounts tells, where that can be told, that a path's file system is not mounted.
package mounts

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ErrUnmounted means that what is written to a path would probably land on the disk under its mount point.
var ErrUnmounted = errors.New("its file system seems not to be mounted")

// Table is the file that lists the file systems to mount.
const Table = "/etc/fstab"

// mountFolders are where mount points are made by convention.
var mountFolders = []string{"/mnt", "/media", "/run/media", "/net", "/nfs", "/Volumes"}

// localMark is a file by which an operator says that a folder in one of those is meant to be on the machine's own disk.
const localMark = ".longshore-local"

// CheckMounted fails with [ErrUnmounted] if an absolute path is under an entry of /etc/fstab that is not mounted, is under
// a folder such as /mnt with nothing mounted on the way, or is in or below an empty folder with nothing mounted on it, which is how a bare mount point looks. The path itself need not exist.
// With inEmptyFolder, the path or its parent may be such a folder.
func CheckMounted(path string, inEmptyFolder bool) error {
	table, _ := os.ReadFile(Table) // a machine need not have one
	return check(path, string(table), inEmptyFolder)
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

func check(path, fstab string, inEmptyFolder bool) error {
	if err := CheckListed(path, fstab); err != nil {
		return err
	}
	existing := Deepest(path)
	if err := checkInMountFolder(existing); err != nil {
		return err
	}
	if inEmptyFolder && len(existing) >= len(filepath.Dir(path)) || !empty(existing) || mounted(existing) || bindSource(existing) {
		return nil
	}
	return fmt.Errorf("%w: %s is empty, as a bare mount point is; mount it, or if it is the right place, create any file in it, such as .keep", ErrUnmounted, existing)
}

func checkInMountFolder(existing string) error {
	existing, err := filepath.EvalSymlinks(existing)
	for dir := existing; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, absent := os.Stat(filepath.Join(dir, localMark)); absent == nil || mounted(dir) {
			break
		} else if slices.Contains(mountFolders, dir) {
			return fmt.Errorf("%w: %s holds mount points, and nothing is mounted on the way to this path; mount it, or if this machine's own disk is meant, create the file %s",
				ErrUnmounted, dir, filepath.Join(existing, localMark))
		}
	}
	return err
}

// CheckListed is CheckMounted for the entries of fstab alone, which is the text of [Table].
func CheckListed(path, fstab string) error {
	existing := Deepest(path)
	resolved, err := filepath.EvalSymlinks(existing)
	if err != nil {
		return err
	}
	whole := filepath.Join(resolved, strings.TrimPrefix(path, existing))
	for line := range strings.Lines(fstab) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		point := filepath.Clean(fstabEscapes.Replace(fields[1]))
		if (strings.HasPrefix(path+"/", point+"/") || strings.HasPrefix(whole+"/", point+"/")) && !mounted(point) {
			return fmt.Errorf("%w: /etc/fstab lists %s; mount it", ErrUnmounted, point)
		}
	}
	return nil
}

// Deepest returns a path if it exists, and otherwise the nearest folder above it that does.
func Deepest(path string) string {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		return Deepest(filepath.Dir(path))
	}
	return path
}

func mounted(path string) bool {
	is, _ := mountinfo.Mounted(path) // a mount point that is missing has nothing mounted
	return is
}

// bindSource reports whether a folder is itself mounted elsewhere, and so is a share rather than the place for one.
func bindSource(dir string) bool {
	info, err := os.Stat(dir)
	if err != nil {
		return false
	}
	// Only mounts of a folder of this name are looked at, since a look at a dead one hangs.
	binds, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return filepath.Base(m.Root) != filepath.Base(dir), false })
	return slices.ContainsFunc(binds, func(m *mountinfo.Info) bool {
		at, err := os.Stat(m.Mountpoint)
		return err == nil && os.SameFile(at, info)
	})
}

func empty(dir string) bool {
	f, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
