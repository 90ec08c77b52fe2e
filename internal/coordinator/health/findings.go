package health

import "github.com/longshore-db/longshore/internal/pb"

// Findings is what nodes have said of the files of one shard of a job that only verifies.
type Findings struct {
	Finders map[uint64]string // by table: the first node that found it damaged
	Asked   map[string]int    // by node: how often it was given the shard to confirm that
}

// Findings returns a shard's findings, for the caller to change. They last as long as the job and this leader.
func (v *View) Findings(s *pb.Shard) *Findings {
	f := v.flow(s.Job)
	if f.findings == nil {
		f.findings = map[uint64]*Findings{}
	}
	if f.findings[s.Id] == nil {
		f.findings[s.Id] = &Findings{Finders: map[uint64]string{}, Asked: map[string]int{}}
	}
	return f.findings[s.Id]
}
