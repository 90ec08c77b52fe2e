package backup

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func writtenLines() (files, tables [][]byte) {
	file := File{Name: "data/é/7.sst", Size: 1200, SHA256: [32]byte{1, 0xab}, FirstKey: []byte("a"), LastKey: []byte("key-\xff9"), Totals: Totals{10, 900, 1 << 63}}
	inPoint := file
	inPoint.Offset, inPoint.Hashes, inPoint.PairsSHA256 = 70, &Extent{"bundles/1", 0, 40, [32]byte{2}}, [32]byte{3}
	table := Table{Name: "tenant/ü", Files: 3, StoredBytes: 10, Totals: Totals{0, 123456789012345678, 5}}
	followed := table
	followed.SourceID, followed.ChangedIn = 90, "20270110T000000Z"
	return [][]byte{textOf(file.line()), textOf(inPoint.line())}, [][]byte{textOf(table.line()), textOf(followed.line())}
}

// checkPlain fails if the short cut takes a line that the library refuses, or reads otherwise.
func checkPlain[L any](t *testing.T, readPlain func(*L, []byte) bool, line []byte) (plain bool) {
	t.Helper()
	got := new(L)
	if !readPlain(got, line) {
		return false
	}
	if want, err := decodeLine[L](line); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%q was read as %+v, but is %+v, %v", line, got, want, err)
	}
	return true
}

func checkNeighbours[L any](t *testing.T, readPlain func(*L, []byte) bool, line []byte) {
	if !checkPlain(t, readPlain, line) {
		t.Errorf("%s is not plain", line)
	}
	for at := range line {
		checkPlain(t, readPlain, line[:at])
		checkPlain(t, readPlain, slices.Concat(line[:at], line[at+1:]))
		for c := range 256 {
			checkPlain(t, readPlain, slices.Concat(line[:at], []byte{byte(c)}, line[at+1:]))
			checkPlain(t, readPlain, slices.Concat(line[:at], []byte{byte(c)}, line[at:]))
		}
		for _, text := range []string{`\"`, `\u0041`, "\r\r\r\r", "====", "99999999999999999999", "e1", ".0"} {
			checkPlain(t, readPlain, slices.Concat(line[:at], []byte(text), line[at:]))
		}
	}
}

func TestPlainLinesAreReadAsJSON(t *testing.T) {
	files, tables := writtenLines()
	for i := range files {
		checkNeighbours(t, (*fileLine).readPlain, files[i])
		checkNeighbours(t, (*tableLine).readPlain, tables[i])
	}
}

func FuzzPlainLine(f *testing.F) {
	for _, line := range slices.Concat(writtenLines()) {
		f.Add(line)
		f.Add(bytes.Replace(line, []byte("/"), []byte(`\/`), 1))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		checkPlain(t, (*fileLine).readPlain, line)
		checkPlain(t, (*tableLine).readPlain, line)
	})
}

func TestRepeatedFindsJustTheRepeatedHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 9, 1000, 50_000} {
		var hashes []uint64
		want := map[uint64]bool{}
		for i := range count {
			if hashes = append(hashes, random.Uint64()); i%7 == 1 {
				hashes[i] = hashes[random.IntN(i)]
				want[hashes[i]] = true
			}
		}
		if got := repeated(hashes); !reflect.DeepEqual(got, want) {
			t.Errorf("of %d hashes, %d were found twice, not %d", count, len(got), len(want))
		}
	}
}
