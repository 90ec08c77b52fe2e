package backup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
)

func TestAScanNoticesDamageToAnyBlockOfAFileWithAFilter(t *testing.T) {
	const footerSize = 61
	file, options := new(objstorage.MemObj), backup.WriterOptions()
	options.FilterPolicy, options.BlockSize = bloom.FilterPolicy(10), 256
	writer := sstable.NewWriter(file, options)
	for i := range 60 {
		if err := writer.Set(fmt.Appendf(nil, "key%03d", i), []byte("a value")); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	data := file.Data()
	if found, err := backup.ScanFile(t.Context(), bytes.NewReader(data), int64(len(data)), nil); err != nil || found.Keys != 60 {
		t.Fatalf("the sound file gave %d keys and %v", found.Keys, err)
	}
	for i := range len(data) - footerSize {
		data[i] ^= 1
		if _, err := backup.ScanFile(t.Context(), bytes.NewReader(data), int64(len(data)), nil); err == nil {
			t.Errorf("a change to byte %d of %d went unnoticed", i, len(data))
		}
		data[i] ^= 1
	}
}
