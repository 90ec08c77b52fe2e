package importer

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestAnOddOrLargeReceiptIsRefused(t *testing.T) {
	read := func(parts int, entries string) error {
		var packed bytes.Buffer
		zip, store := gzip.NewWriter(&packed), new(backuptest.Memory)
		_, err := fmt.Fprintf(zip, `{"Version":%d,"Number":1,"Settings":{"Parts":%d},"Entries":[%s]}`, receiptVersion, parts, entries)
		if err := errors.Join(err, zip.Close(), store.Put(t.Context(), receiptName(1), bytes.NewReader(packed.Bytes()))); err != nil {
			t.Fatal(err)
		}
		_, err = readReceipt(t.Context(), store, nil, 1)
		return err
	}
	if err := read(2, ""); err != nil {
		t.Fatal(err)
	}
	wantError(t, read(MaxParts+1, ""), "parts/1")
	for _, entries := range []string{"null", strings.Repeat("{},", 1000) + "{}", strings.Repeat(" ", 40<<20)} {
		wantError(t, read(2, entries), "parts/1")
	}
}

func TestAReceiptOfVeryLongKeysCanBeStored(t *testing.T) {
	slowtest.SkipIfShort(t)
	r, key := &receipt{Version: receiptVersion, Number: 1}, make([]byte, 64<<10)
	for range 250 {
		r.Entries = append(r.Entries, &entry{File: backup.File{FirstKey: key, LastKey: key}})
	}
	packed, err := r.pack()
	if err == nil {
		r, err = unpackReceipt(packed)
	}
	if err != nil || len(r.Entries) != 250 {
		t.Fatal(err)
	}
}
