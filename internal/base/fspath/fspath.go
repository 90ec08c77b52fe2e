// Package fspath reads a path that a user typed as the operating system does, and tells a file from its copies.
package fspath

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const separator = string(filepath.Separator)

// ResolveParents returns a path to the same place that has no ".." in it, and so is safe to give to
// filepath.Join, Clean and Abs. Those remove ".." as text, which leads elsewhere if it follows a
// link, or if the working directory was reached through one. Links after the last ".." are kept.
func ResolveParents(path string) (string, error) {
	parts := strings.Split(path, separator)
	if !slices.Contains(parts, "..") {
		return path, nil
	}
	end := len(parts)
	for parts[end-1] != ".." {
		end--
	}
	head := strings.Join(parts[:end], separator)
	if !filepath.IsAbs(head) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		head = here + separator + head
	}
	head, err := filepath.EvalSymlinks(head)
	if err != nil {
		return "", err
	}
	return filepath.Join(head, filepath.Join(parts[end:]...)), nil
}
