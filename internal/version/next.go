//go:build nextversion

package version

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// This file turns the program into a stand-in for the next release, for upgrade tests only. Its
// version adds a command to the catalog's log and the shards', which holds another command in
// compressed form. Once the cluster uses that version, the ordinary program can read no new entry.

// Newest is the newest cluster version that this program can work in.
const Newest = latest + 1

var compressedCommand = protowire.AppendTag(nil, 9999, protowire.BytesType)

func wrap(entry []byte, inUse uint32) []byte {
	if inUse < Newest {
		return entry
	}
	return protowire.AppendBytes(slices.Clone(compressedCommand), s2.Encode(nil, entry))
}

func unwrap(entry []byte) ([]byte, error) {
	field, found := bytes.CutPrefix(entry, compressedCommand)
	if !found {
		return entry, nil
	}
	compressed, _ := protowire.ConsumeBytes(field)
	return s2.Decode(nil, compressed)
}
