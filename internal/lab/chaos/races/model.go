package races

import (
	"fmt"
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"
)

// The commands of one round share this many table names and job ids.
const (
	nameCount = 4
	jobCount  = 5
)

// sources lists, for each backup that is restored, the names of its tables. They overlap, and a
// table's content says which backup and name it came from.
var sources = [][]int{{0, 1}, {1, 2}, {3}}

// A content identifies what a table holds.
type content string

const (
	missing content = ""
	empty   content = "empty"
	hidden  content = "hidden" // what a reader sees of a table that is being restored
)

func contentOf(source, name int) content {
	return content(fmt.Sprintf("backup%d/table%d", source, name))
}

// kind is what a command claimed to have done or seen.
type kind int

const (
	submit kind = iota // job restores source; it may exist already
	cancel             // job
	sawJob             // job is in state
	create             // name
	drop               // name
	rename             // name to newName
	read               // name holds content
	backUp             // all the round's tables are ready, and hold contents
)

// jobState is a restore's state in the model.
type jobState int

const (
	noJob jobState = iota
	loading
	loaded // its tables are open, and it has not ended
	succeeded
	cancelled
)

// A claim is one fact that a command's exit status and output assert. A refused command asserts
// that nothing happened, so it has no claim, and any effect that it had contradicts later ones.
type claim struct {
	kind          kind
	job, source   int
	state         jobState
	name, newName int
	content       content
	contents      [nameCount]content
	// uncertain means that the command said that it cannot tell. It may take effect at any later time, or never.
	uncertain bool
	// shared marks a drop that overlaps another of the same name. Both may report the one removal.
	shared bool
}

type table struct {
	content content
	job     int // from 1, the job that restored it
}

type state struct {
	tables [nameCount]table
	jobs   [jobCount]struct {
		state  jobState
		source int
	}
}

// model accepts the orders of claims that some run of one cluster could explain.
var model = porcupine.NondeterministicModel{
	Init: func() []any { return []any{state{}} },
	Step: func(before, input, _ any) (after []any) {
		c := input.(claim)
		next := map[state]bool{}
		for _, s := range before.(state).withProgress() {
			if c.uncertain {
				next[s] = true
			}
			if s.apply(c) {
				next[s] = true
			}
		}
		for _, s := range slices.Collect(maps.Keys(next)) {
			after = append(after, s)
		}
		return after
	},
	Equal: func(a, b any) bool { return a == b },
}

// withProgress returns s and every state that it becomes as jobs open their tables. A backup is
// small, so all its tables open at once.
func (s state) withProgress() []state {
	states := []state{s}
	for job := range s.jobs {
		if s.jobs[job].state != loading {
			continue
		}
		for _, next := range states {
			next.jobs[job].state = loaded
			for _, name := range sources[next.jobs[job].source] {
				next.tables[name].content = contentOf(next.jobs[job].source, name)
			}
			states = append(states, next)
		}
	}
	return states
}

// apply changes s as the claim says, and reports whether the claim can be true of s.
func (s *state) apply(c claim) bool {
	job, t := &s.jobs[c.job], &s.tables[c.name]
	ready := t.content != missing && t.content != hidden
	switch c.kind {
	case submit:
		return s.submit(c)
	case cancel:
		if job.state == noJob || job.state == succeeded {
			return false
		}
		if job.state == loading {
			for _, name := range sources[job.source] {
				s.tables[name] = table{}
			}
		}
		job.state = cancelled
	case sawJob:
		if c.state == succeeded && job.state == loaded {
			job.state = succeeded
		}
		return job.state == c.state
	case create:
		if t.content != missing {
			return false
		}
		*t = table{content: empty}
	case drop:
		if !ready {
			return c.shared && t.content == missing
		}
		*t = table{}
	case rename:
		if !ready || s.tables[c.newName].content != missing {
			return false
		}
		s.tables[c.newName], *t = *t, table{}
	case read:
		return t.content == c.content
	case backUp:
		return slices.EqualFunc(s.tables[:], c.contents[:], func(t table, c content) bool { return t.content == c })
	}
	return true
}

// submit opens a job on names that are free, or attaches to one whose tables are all in place.
func (s *state) submit(c claim) bool {
	job, names := &s.jobs[c.job], sources[c.source]
	if job.state != noJob {
		inPlace := !slices.ContainsFunc(names, func(name int) bool {
			t := s.tables[name]
			return t.job != c.job+1 || t.content != hidden && t.content != contentOf(c.source, name)
		})
		return job.source == c.source && (inPlace || job.state == cancelled)
	}
	if slices.ContainsFunc(names, func(name int) bool { return s.tables[name].content != missing }) {
		return false
	}
	job.state, job.source = loading, c.source
	for _, name := range names {
		s.tables[name] = table{hidden, c.job + 1}
	}
	return true
}
