package diff

import (
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// Entries returns the part's files and slices as processes send them to each other.
func (p *Part) Entries() *pb.Entries {
	m := new(pb.Entries)
	for i := range p.Files {
		m.Files = append(m.Files, repository.Message(&p.Files[i]))
	}
	for i := range p.Slices {
		m.Slices = append(m.Slices, repository.SliceMessage(&p.Slices[i]))
	}
	return m
}

// PartOf undoes [Part.Entries].
func PartOf(start, end []byte, m *pb.Entries) Part {
	p := Part{Start: start, End: end}
	for _, f := range m.GetFiles() {
		p.Files = append(p.Files, repository.Entry(f))
	}
	for _, s := range m.GetSlices() {
		p.Slices = append(p.Slices, repository.SliceOf(s))
	}
	return p
}

// Message returns the result as processes send it to each other.
func (r *Result) Message() *pb.Compared {
	return &pb.Compared{
		From: pb.TotalsOf(r.From), To: pb.TotalsOf(r.To),
		Added: r.Added, Changed: r.Changed, Deleted: r.Deleted, WriteBytes: r.WriteBytes, SkippedBytes: r.SkippedBytes,
	}
}

// ResultOf undoes [Result.Message].
func ResultOf(m *pb.Compared) Result {
	return Result{m.GetFrom().Plain(), m.GetTo().Plain(), m.GetAdded(), m.GetChanged(), m.GetDeleted(), m.GetWriteBytes(), m.GetSkippedBytes()}
}
