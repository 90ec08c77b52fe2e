package health

import "github.com/longshore-db/longshore/internal/pb"

// Findings is what nodes have said of the files of one shard of a job that only verifies.
type Findings struct {
	Finders map[uint64][]string // by table: the nodes that have found it damaged, in turn
	Asked   map[string]int      // by node: how often it was given the shard to confirm that
}

// Findings returns a shard's findings, for the caller to change. They last as long as the job and this leader.
func (v *View) Findings(s *pb.Shard) *Findings {
	f := v.flow(s.Job)
	if f.findings == nil {
		f.findings = map[uint64]*Findings{}
	}
	if f.findings[s.Id] == nil {
		f.findings[s.Id] = &Findings{Finders: map[uint64][]string{}, Asked: map[string]int{}}
	}
	return f.findings[s.Id]
}

// HasFindings reports whether a node has found damage in a shard of a job that only verifies.
func (v *View) HasFindings(s *pb.Shard) bool { return v.flow(s.Job).findings[s.Id] != nil }
