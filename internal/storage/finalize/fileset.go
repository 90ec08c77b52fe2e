package finalize

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
)

// fileSet checks the data files that a backup names against a listing of the store. It holds eight
// bytes for each file, since a writer numbers its files from 0.
type fileSet struct {
	sizes map[string][]int64 // by writer and number; 0 for no file, and negative once it is found
}

// Expect adds the objects of extents.
func (s *fileSet) Expect(extents ...backup.Extent) error {
	for _, e := range extents {
		if err := s.expect(e.Name, e.Offset+e.Size); err != nil {
			return err
		}
	}
	return nil
}

func (s *fileSet) expect(name string, size int64) error {
	writer, n, ok := backup.ParseDataName(name)
	if s.sizes == nil {
		s.sizes = map[string][]int64{}
	}
	if !ok {
		return fmt.Errorf("the manifest names a file %q, which is not a name that Longshore gives", name)
	}
	sizes := s.sizes[writer]
	if missing := int(n) + 1 - len(sizes); missing > 0 {
		sizes = append(sizes, make([]int64, missing)...)
		s.sizes[strings.Clone(writer)] = sizes
	}
	sizes[n] = max(sizes[n], size)
	return nil
}

func (s *fileSet) size(name string) *int64 {
	writer, n, ok := backup.ParseDataName(name)
	if sizes := s.sizes[writer]; ok && n < int64(len(sizes)) && sizes[n] != 0 {
		return &sizes[n]
	}
	return nil
}

// Names reports whether a file is expected.
func (s *fileSet) Names(name string) bool { return s.size(name) != nil }

// Found notes an object of the listing.
func (s *fileSet) Found(name string, size int64) {
	if expected := s.size(name); expected != nil && *expected > 0 && (backup.Extent{Name: name, Size: *expected}).Fits(size) {
		*expected = -size
	}
}

// Listed reports whether a file was found with its size.
func (s *fileSet) Listed(name string) bool {
	size := s.size(name)
	return size != nil && *size < 0
}

// Divide returns, in order, names that divide the expected objects in a folder into at most so many parts, of at least so many objects each.
func (s *fileSet) Divide(folder string, most, least int) (between []string) {
	var writers []string
	total := 0
	for writer, sizes := range s.sizes {
		if name := "data/" + writer + "/"; strings.HasPrefix(name, folder+"/") {
			writers, total = append(writers, name), total+len(sizes)
		}
	}
	slices.Sort(writers)
	part, count := max(least, total/most+1), 0
	for _, name := range writers {
		if count >= part {
			between, count = append(between, name), 0
		}
		count += len(s.sizes[name[len("data/"):len(name)-1]])
	}
	return between
}

// Missing returns the name of an expected file that was not found with its size, or "".
func (s *fileSet) Missing() string {
	for writer, sizes := range s.sizes {
		if n := slices.IndexFunc(sizes, func(size int64) bool { return size > 0 }); n >= 0 {
			return backup.DataName(writer, int64(n))
		}
	}
	return ""
}
