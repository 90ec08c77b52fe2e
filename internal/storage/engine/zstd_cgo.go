//go:build cgo

package engine

import "github.com/cockroachdb/pebble/v2/sstable/block"

// With cgo, Pebble keeps a pool of the C library's Zstandard decoders, which are the fastest.
var decompress = block.DecompressInto
