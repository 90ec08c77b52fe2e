// Package problems says what is wrong with a cluster and what to do about it. It is pure, and is
// the one source of both `longshore status` and the metrics that alerts are built on.
//
// To add a kind of problem, add a check to the list in nodes.go, network.go, shards.go or jobs.go, and its name to
// docs/monitoring.md.
package problems

import (
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

// maxSubjects bounds the names in one problem.
const maxSubjects = 100

// Facts is what the leading coordinator knows at one moment.
type Facts struct {
	*health.View
	Coordinators []*api.Node
	// ListedCoordinators counts the coordinators' addresses in the cluster folder.
	ListedCoordinators int
	// UnequalKeys gives the ids of coordinators' backup keys, by name, if they differ.
	UnequalKeys map[string]string
	// Jobs are those that have not ended, and those that have failed and still matter.
	Jobs     []*api.Job
	Progress Progress
	Network  Network
	Keepers  Keepers
	// MissingWitnesses lists, for each process that has too few witnesses left, those that are silent.
	MissingWitnesses map[string][]string
	// CoordinatorWitnesses holds the witnesses of each coordinator. The view has those of the nodes.
	CoordinatorWitnesses map[string]health.Reliance
	// Unwitnessed names the processes that can have no witnesses, in a cluster that is large enough for them.
	Unwitnessed []string

	verdicts []health.NodeVerdict // in the order of Nodes; List fills it
}

// A subject is something that has a problem, such as a node.
type subject struct {
	name   string
	detail string // may be empty
}

// A check looks for one kind of problem.
type check struct {
	kind  string // never changes, as alerts name it
	title string // comes before the list of subjects
	next  string // what to do
	// nextIfTooFew, if set, takes the place of next while too few nodes are left for any repair.
	nextIfTooFew string
	// automatic says that the problem needs no operator: the cluster deals with it, or an operator has chosen it.
	automatic bool
	// lacksRoom says that more disk space would end the problem.
	lacksRoom bool
	// needsNodes says that next asks for absent nodes to be started.
	needsNodes bool
	// A check has one of these. count is for subjects that may be too many to list, and gives the first maxSubjects.
	find  func(Facts) []subject
	count func(Facts) (int, []subject)
}

// List returns one entry for every kind of problem, with a count of zero if nothing has it.
// Those that need an operator come first.
func List(f Facts) []*api.Problem {
	for _, n := range f.Nodes() {
		f.verdicts = append(f.verdicts, f.NodeVerdict(n.Name))
	}
	var urgent, automatic []*api.Problem
	for _, c := range slices.Concat(keeperChecks, nodeChecks, networkChecks, shardChecks, waitingChecks, jobChecks) {
		if problem := c.run(f); c.automatic {
			automatic = append(automatic, problem)
		} else {
			urgent = append(urgent, problem)
		}
	}
	return append(urgent, automatic...)
}

func (c check) run(f Facts) *api.Problem {
	var count int
	var subjects []subject
	if c.count != nil {
		count, subjects = c.count(f)
	} else {
		subjects = c.find(f)
		count = len(subjects)
	}
	problem := &api.Problem{Kind: c.kind, Count: int64(count), NextStep: c.next, NeedsOperator: !c.automatic}
	described := make([]string, len(subjects))
	for i, s := range subjects[:min(len(subjects), maxSubjects)] {
		problem.Subjects = append(problem.Subjects, s.name)
		if described[i] = s.name; s.detail != "" {
			described[i] += " (" + s.detail + ")"
		}
	}
	problem.Summary = c.title + ": " + units.SomeOf(described, count)
	if c.nextIfTooFew != "" && count > 0 && len(f.Usable()) < catalog.Copies {
		problem.NextStep = c.nextIfTooFew
	}
	if c.lacksRoom && len(subjects) > 0 {
		if held := f.SpaceHeldByBackups(); held != "" {
			problem.NextStep += " Note that " + held + "."
		}
	}
	if c.needsNodes && len(f.Network.Ahead) > 0 {
		problem.NextStep += " But these can return only with empty data folders, so save their data first: " + units.Some(f.Network.Ahead) + "."
	}
	return problem
}
