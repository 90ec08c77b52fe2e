package engine

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// A Summary is what a restore has verified about a data file. It lets a backup store the file again without
// decoding it or computing its SHA-256.
//
// It is kept in the name by which Pebble knows the file, so it is durable with the file and goes when the file does.
type Summary struct {
	SHA256 [32]byte
	Totals backup.Totals
	// XXH3 is the XXH3-64 of the same bytes, which shows whether the local copy has been damaged since.
	XXH3 uint64
}

// storedSummary has a hash of the file's first and last key too, since Pebble keeps the name when it divides a file.
type storedSummary struct {
	Summary
	Bounds uint64
}

const summaryMark = "="

// summarySuffix returns what follows the extent in the file's name.
func (f *File) summarySuffix() string {
	if f.Summary == nil {
		return ""
	}
	stored, _ := binary.Append(nil, binary.LittleEndian, storedSummary{*f.Summary, backup.PairHash(f.FirstKey, f.LastKey)}) // its size is fixed
	return summaryMark + base64.RawStdEncoding.EncodeToString(stored)
}

// summaryOf returns an attached file's summary, or nil if it has none or shows only some of its pairs.
func summaryOf(file *pebble.ExternalFile) *Summary {
	_, suffix, _ := strings.Cut(file.ObjName, summaryMark)
	data, err := base64.RawStdEncoding.DecodeString(suffix)
	var stored storedSummary
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &stored)
	}
	if err != nil || !file.EndKeyIsInclusive || stored.Bounds != backup.PairHash(file.StartKey[keys.PrefixLen:], file.EndKey[keys.PrefixLen:]) {
		return nil
	}
	return &stored.Summary
}
