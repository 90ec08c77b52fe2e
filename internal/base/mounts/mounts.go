// Package mounts tells, where that can be told, that a path's file system is not mounted.
package mounts

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ErrUnmounted means that what is written to a path would probably land on the disk under its mount point.
var ErrUnmounted = errors.New("its file system seems not to be mounted")

// Table is the file that lists the file systems to mount.
const Table = "/etc/fstab"

// CheckMounted fails with [ErrUnmounted] if an absolute path is under an entry of /etc/fstab that is not mounted,
// or if its parent is missing from what looks like a bare mount point. The path itself need not exist.
func CheckMounted(path string) error {
	table, _ := os.ReadFile(Table) // a machine need not have one
	return check(path, string(table))
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

func check(path, fstab string) error {
	if err := CheckListed(path, fstab); err != nil {
		return err
	}
	existing := Deepest(path)
	if parent := filepath.Dir(path); len(existing) < len(parent) && empty(existing) && !mounted(existing) {
		return fmt.Errorf("%w: %s is empty; mount it, or if it is the right place, create %s", ErrUnmounted, existing, parent)
	}
	return nil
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

// Deepest returns an absolute path if it exists, and otherwise the nearest folder above it that does.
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

func empty(dir string) bool {
	f, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
