package plan

import (
	"slices"

	"github.com/longshore-db/longshore/backup"
)

// Ranking gives tables the operator's priorities. The zero value gives none.
type Ranking struct {
	backup.Globs
	ranks map[string]uint32 // by pattern
}

// NewRanking takes the patterns of each rank, the most urgent first. The last has rank 1.
func NewRanking(patterns [][]string) (Ranking, error) {
	globs, err := backup.CompileGlobs(slices.Concat(patterns...))
	r := Ranking{globs, map[string]uint32{}}
	for i, ofRank := range patterns {
		for _, pattern := range ofRank {
			r.ranks[pattern] = max(r.ranks[pattern], uint32(len(patterns)-i))
		}
	}
	return r, err
}

// Rank returns the highest rank of a pattern that matches name, or zero.
func (r Ranking) Rank(name string) (rank uint32) {
	for pattern := range r.Matching(name) {
		rank = max(rank, r.ranks[pattern])
	}
	return rank
}
