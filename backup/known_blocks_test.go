package backup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// Whoever reads such a file holds the whole block, which has no limit.
func TestAFileWithAHugeBlockIsNotCalledValid(t *testing.T) {
	const pairs, valueSize = 72, 1 << 20
	options, file := backup.WriterOptions(), new(objstorage.MemObj)
	options.BlockSize = 2 * pairs * valueSize
	writer, value := sstable.NewWriter(file, options), make([]byte, valueSize)
	for i := range pairs {
		if err := writer.Set(fmt.Appendf(nil, "k%03d", i), value); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	var accepted error
	if found, err := backup.ScanFile(t.Context(), bytes.NewReader(file.Data()), file.Size(), nil); err == nil {
		accepted = fmt.Errorf("a file of %d bytes with %d MiB in one block is valid", file.Size(), found.Bytes>>20)
	}
	knownbug.Expect(t, "A data file with a huge block can get a node killed for memory", "in one block is valid", accepted)
}
