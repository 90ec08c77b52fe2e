package repository

import (
	"bytes"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

// Message returns a file entry as processes send it to each other.
func Message(f *backup.File) *pb.CopiedFile {
	base, m := f.Base(), ExtentMessage(f.Extent())
	m.FirstKey, m.LastKey, m.Changes = base.FirstKey, base.LastKey, ChangesMessage(f)
	if f.Hashes != nil {
		m.Hashes = ExtentMessage(*f.Hashes)
	}
	copied := &pb.CopiedFile{File: m, Totals: pb.TotalsOf(f.Totals)}
	if f.HasDigest() {
		copied.PairsSha256 = bytes.Clone(f.PairsSHA256[:])
	}
	return copied
}

// ChangesMessage returns the part of [Message] that describes the file's changes, or nil if it has none.
func ChangesMessage(f *backup.File) *pb.Changes {
	if f.Changes == nil {
		return nil
	}
	m := &pb.Changes{Base: pb.TotalsOf(f.Changes.BaseTotals), Changed: pb.TotalsOf(f.Totals), FirstKey: f.FirstKey, LastKey: f.LastKey, ListBytes: f.Changes.ListBytes}
	for _, list := range f.Changes.Lists {
		m.Lists = append(m.Lists, ExtentMessage(list))
	}
	return m
}

// ExtentMessage returns an extent as processes send it to each other.
func ExtentMessage(e backup.Extent) *pb.File {
	return &pb.File{Name: e.Name, Offset: e.Offset, Size: e.Size, Sha256: e.SHA256[:]}
}

// Entry undoes [Message].
func Entry(m *pb.CopiedFile) backup.File {
	e := ExtentOf(m.File)
	f := backup.File{Name: e.Name, Offset: e.Offset, Size: e.Size, SHA256: e.SHA256, FirstKey: m.File.FirstKey, LastKey: m.File.LastKey, Totals: m.Totals.Plain()}
	copy(f.PairsSHA256[:], m.PairsSha256)
	if m.File.Hashes != nil {
		f.Hashes = new(ExtentOf(m.File.Hashes))
	}
	if c := m.File.Changes; c != nil {
		f.Changes = &backup.Changes{BaseFirstKey: f.FirstKey, BaseLastKey: f.LastKey, BaseTotals: c.Base.Plain(), ListBytes: c.ListBytes}
		f.FirstKey, f.LastKey = c.FirstKey, c.LastKey
		for _, list := range c.Lists {
			f.Changes.Lists = append(f.Changes.Lists, ExtentOf(list))
		}
	}
	return f
}

// ExtentOf returns where a data file or list is stored.
func ExtentOf(m *pb.File) backup.Extent {
	e := backup.Extent{Name: m.Name, Offset: m.Offset, Size: m.Size}
	copy(e.SHA256[:], m.Sha256)
	return e
}

// SliceMessage returns a slice's description as processes send it to each other.
func SliceMessage(s *backup.Slice) *pb.Slice {
	return &pb.Slice{File: ExtentMessage(s.Extent), Start: s.Start, End: s.End, Weight: s.Weight, Delta: pb.TotalsOf(s.Delta)}
}

// SliceOf undoes [SliceMessage].
func SliceOf(m *pb.Slice) backup.Slice {
	return backup.Slice{Extent: ExtentOf(m.File), Start: m.Start, End: m.End, Weight: m.Weight, Delta: m.Delta.Plain()}
}
