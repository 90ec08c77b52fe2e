package keptlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A quorum is keeper.Quorum of the keepers, and includes most of those that are nodes. The first rule allows for one old
// disk of any kind. The second allows for all the coordinators' at once, and adds something only if two or three are keepers.

// An Excuse is a reason to go on without a node. Its value is what the node then counts for under the second rule, in half votes.
// No excuse makes up for having no node at all.
type Excuse int

// The excuses.
const (
	NoExcuse Excuse = iota
	DiskLost        // a process of its name has another disk, so most of the other nodes decide
	GivenUp         // an operator has accepted the loss of what it holds
)

// Excuses returns a keeper's excuse. If it is nil, none has any.
type Excuses func(*keeperpb.Keeper) Excuse

// onlyGivenUp returns the excuses without lost disks. Those do not count in an election: the list of keepers may be
// from old disks, and the lost nodes the only ones on it that knew of a later list. runs.go has another such case.
func (e Excuses) onlyGivenUp() Excuses {
	return func(k *keeperpb.Keeper) Excuse {
		if e != nil && e(k) == GivenUp {
			return GivenUp
		}
		return NoExcuse
	}
}

// ErrNoNode refuses a list of keepers that has only coordinators. A snapshot of their disks would be a quorum for ever.
var ErrNoNode = errors.New("the catalog needs a node to keep its log; start the nodes, with empty data folders if their disks are lost")

// HasNode reports whether any of the keepers is a node.
func HasNode(keepers []*keeperpb.Keeper) bool {
	return slices.ContainsFunc(keepers, func(k *keeperpb.Keeper) bool { return !k.Coordinator })
}

// Shortfall is the error of a leader that hears from too few keepers.
type Shortfall struct {
	Keepers, Missing []*keeperpb.Keeper
	OnlyNodes        bool // enough keepers answer, but too few of them are nodes
	EveryNode        bool // most of the nodes answer too, but the coordinators may be clones
}

func (s *Shortfall) Error() string {
	if !HasNode(s.Keepers) {
		return "no node keeps the catalog's log, so the coordinators cannot tell whether the nodes have followed a later one"
	}
	needs := fmt.Sprintf("%d of the %d processes", keeper.Quorum(len(s.Keepers)), len(s.Keepers))
	if s.EveryNode {
		return "every coordinator has been rebooted, rolled back or cloned, so the catalog needs all the nodes that keep its log, and lacks " +
			strings.Join(Names(s.Missing), ", ")
	} else if s.OnlyNodes {
		needs = "most of the nodes"
	}
	return fmt.Sprintf("the catalog needs %s that keep its log, and lacks %s", needs, strings.Join(Names(s.Missing), ", "))
}

// shortfall returns nil if present holds for a quorum of the keepers.
func (e Excuses) shortfall(keepers []*keeperpb.Keeper, present func(*keeperpb.Keeper) bool) *Shortfall {
	var missing []*keeperpb.Keeper
	nodes, halfVotes := 0, 0
	for _, k := range keepers {
		nodes += oneIf(!k.Coordinator)
		if present(k) {
			halfVotes += 2 * oneIf(!k.Coordinator)
		} else {
			missing = append(missing, k)
		}
	}
	if len(keepers)-len(missing) < keeper.Quorum(len(keepers)) {
		return &Shortfall{Keepers: keepers, Missing: missing}
	}
	missing = slices.DeleteFunc(missing, (*keeperpb.Keeper).GetCoordinator)
	for _, k := range missing {
		if 0 < halfVotes && halfVotes <= nodes && e != nil {
			halfVotes += int(e(k))
		}
	}
	if halfVotes <= nodes {
		return &Shortfall{Keepers: keepers, Missing: missing, OnlyNodes: true}
	}
	return nil
}

// Names returns the keepers' names, sorted.
func Names(keepers []*keeperpb.Keeper) (names []string) {
	for _, k := range keepers {
		names = append(names, k.Name)
	}
	slices.Sort(names)
	return names
}
