//go:build !linux

package volume

import "os"

// Evict has an effect on Linux only.
func Evict(*os.File) {}
