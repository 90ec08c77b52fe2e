package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
)

// This file explains to callers why no coordinator leads the catalog.

// stallCheck is how often a coordinator looks for a reason why the catalog does not serve.
const stallCheck = time.Second

// unlessStalled waits for a confirmation. It gives up once that is late and the reason is known. Until then it keeps to
// the one question, since a new one would take as long again.
func (c *coordinator) unlessStalled(ctx context.Context, confirm func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	late := time.AfterFunc(stallCheck, func() {
		for c.stalled.Load() == nil && parallel.Sleep(ctx, stallCheck) {
		}
		cancel()
	})
	defer late.Stop()
	return confirm(ctx)
}

// notLeader sends a caller on to the leader, if there is one, and says why the catalog does not serve, if that is known.
func (c *coordinator) notLeader() error {
	leader := c.quorum.Leader()
	if note := c.stalled.Load(); note != nil {
		return (&api.Failure{Reason: api.Reason_REASON_NOT_LEADER, Leader: leader}).Errorf("unavailable: %s", *note)
	}
	return api.NotLeader(leader)
}

// explainStalls keeps a note of why no coordinator leads, or why the one that does can confirm nothing, for as long as that lasts.
func (c *coordinator) explainStalls(ctx context.Context) {
	for ; ctx.Err() == nil; parallel.Sleep(ctx, stallCheck) {
		var note *string
		if err := c.quorum.Unfounded(); err != nil {
			note = new("this coordinator has no catalog: " + err.Error())
		} else if c.quorum.Leader() == "" {
			note = stallNote(c.quorum.Members(ctx))
		} else if len(c.quorum.MissingWitnesses()) > 0 {
			note = witnessNote(c.quorum.Members(ctx))
		}
		if l := c.leader.Load(); l != nil {
			note = bothNotes(l.keepersNote(), note)
		} else if c.quorum.Leading() {
			note = cmp.Or(note, c.obstacle.Load())
		}
		if mismatch := bothNotes(c.mismatchNote(), c.revokedCoordinatorsNote()); mismatch != nil && c.quorum.Leader() == "" {
			note = mismatch
		} else if note != nil {
			note = bothNotes(mismatch, note)
		}
		c.stalled.Store(note)
	}
}

// bothNotes joins two notes, either of which may be nil.
func bothNotes(first, second *string) *string {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return new(*first + "; " + *second)
}

// stallNote says why these coordinators elect no leader, if it is plain.
func stallNote(members []raftgroup.Member) *string {
	for _, m := range members {
		if m.OnRemovedDisk { // first, since the others may be waiting for it
			return new(removedNote(m))
		}
	}
	var empty []string
	for _, m := range members {
		if len(m.WaitingFor) > 0 {
			return new(waitNote(m))
		}
		if m.Live && !m.Running {
			empty = append(empty, m.Name)
		}
	}
	if len(empty) == 0 || 2*len(empty) < len(members) {
		return witnessNote(members)
	}
	return new(fmt.Sprintf("too many coordinators have no working copy of the catalog (%s); if their disks are lost, %s", strings.Join(empty, " and "), recoverAdvice))
}

// witnessNote names the processes that the catalog waits for, if a coordinator is out and another has too few witnesses.
// It advises a restart, since a coordinator then forgets the runs of witnesses that it waits for in vain.
func witnessNote(members []raftgroup.Member) *string {
	var out, needs []string
	for _, m := range members {
		if !m.Running {
			out = append(out, m.Name)
		} else if len(m.MissingWitnesses) > 0 {
			needs = append(needs, fmt.Sprintf("%s cannot reach %s", m.Name, strings.Join(m.MissingWitnesses, ", ")))
		}
	}
	if len(out) == 0 || len(needs) == 0 {
		return nil
	}
	return new(fmt.Sprintf("the catalog needs %s, or more of the nodes that are its disks' witnesses (%s); start them. "+
		"If none will return, restart the coordinators that are left and ask again; only if this answer stays, see `longshore recover --help`",
		strings.Join(out, " and "), strings.Join(needs, "; ")))
}
