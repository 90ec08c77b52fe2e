//go:build !linux

package objstore

import "os"

const searchOnly = os.O_RDONLY
