package importer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

// mutate flips a few bits of a Parquet file, or gives it a number that is very large.
func mutate(random *rand.Rand, file []byte) []byte {
	file = slices.Clone(file)
	for range 1 + random.IntN(2) {
		at := 4 + random.IntN(len(file)-12)
		switch random.IntN(4) {
		case 0:
			copy(file[at:len(file)-8], binary.AppendUvarint(nil, 1<<(26+random.IntN(7))-uint64(random.IntN(3))))
		case 1:
			file[at] = byte(random.Uint32())
		default:
			file[at] ^= 1 << random.IntN(8)
		}
	}
	return file
}

// readDamaged fails the test if reading a small file panics, or takes much memory.
func readDamaged(t *testing.T, name string, file []byte) (err error) {
	t.Helper()
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	before, columns := allocated(), keyedBy("id").Columns
	f, err := parquet.Open(bytes.NewReader(file), int64(len(file)), columns, nil)
	if err == nil {
		for _, s := range f.Sections(parquet.Share{}) {
			err = cmp.Or(err, s.Read(&records.Request{
				Columns: columns, Forms: func([]records.Form) error { return nil },
				Each: func(records.Pair) error { return nil }, SetAside: func(int64, []byte, error) error { return nil },
			}))
		}
	}
	if took := allocated() - before; took > 48<<20+8*uint64(len(file)) || strings.Contains(fmt.Sprint(err), "panic") {
		t.Fatalf("%s took %d MB, and gave %v", name, took>>20, err)
	}
	return err
}

func testMutations(t *testing.T, dir string) {
	names, _ := filepath.Glob(dir + "/small/*.parquet")
	if len(names) < 8 {
		t.Fatalf("the script wrote only %q", names)
	}
	for seed, name := range append(names, dir+"/plain-lz4.parquet") {
		file, _ := os.ReadFile(name)
		if err := readDamaged(t, name, file); err != nil {
			t.Fatal(name, err)
		}
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		for round := range 2000 {
			_ = readDamaged(t, fmt.Sprintf("mutation %d of %s", round, filepath.Base(name)), mutate(random, file))
		}
	}
}

// The pages of an optional column begin with levels, which would pass for values if the footer made it required.
func testDamagedSchema(t *testing.T, dir string) {
	file, _ := os.ReadFile(dir + "/cases/sorted.parquet")
	at := bytes.Index(file, []byte("\x25\x02\x18\x02id")) + 1
	if at == 0 {
		t.Fatal("the schema has no optional id")
	}
	for bit := range 8 {
		damaged := slices.Clone(file)
		damaged[at] ^= 1 << bit
		wantError(t, readDamaged(t, "the file", damaged), "damaged")
	}
	file[at+3] = 'I'
	wantError(t, readDamaged(t, "the file", file), "another name")
}

func TestAParquetFooterCannotAskForMuch(t *testing.T) {
	withFooter := func(footer string, size int) []byte {
		return append(binary.LittleEndian.AppendUint32([]byte("PAR1"+footer), uint32(size)), "PAR1"...)
	}
	for name, footer := range map[string]string{
		"a long list":      "\x29\xfc\xff\xff\xff\xff\x07\x00",
		"an unfilled list": "\x49\xfc\xff\xff\x3f" + strings.Repeat("\xff", 4<<20),
		"a long string":    "\x29\x1c\x48\xff\xff\xff\xff\x07\x00",
		"nested structs":   strings.Repeat("\x1c", 20<<20),
		"nested lists":     strings.Repeat("\x19", 20<<20),
		"lists of structs": strings.Repeat("\x19\x1c", 10<<20),
	} {
		wantError(t, readDamaged(t, name, withFooter(footer, len(footer))), "footer is damaged")
	}
}
