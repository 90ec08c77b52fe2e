package restores

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// A switch is written in passes. The first is for all its groups, and mostly the only one. If some group is held up, the pass is
// ended, and the next is for the others alone: nodes skip the writes to all tables outside it, so a file that mixes groups is no obstacle.
// A group opens once each of its files has been written in a pass that included it.

const (
	// openGroupsVersion is the first cluster version in which some groups of a switch can open before the others.
	openGroupsVersion = 7
	// holdUpPoll is how often a pass looks for groups that are held up.
	holdUpPoll = 2 * time.Second
	// refusalLife is how long a table counts as held up after its shards have kept refusing its writes.
	refusalLife = 15 * time.Second
)

// A closedGroup is a group of a committed switch.
type closedGroup struct {
	tables []uint64
	// files have yet to be written for it. Under a new leader, those are all the switch's.
	files              []*pb.PatchFile
	writes, writeBytes int64
}

// A switchWriter writes one committed switch.
type switchWriter struct {
	*rewinder
	left []*closedGroup

	mu      sync.Mutex
	written map[*pb.PatchFile]bool // in the present pass
	refused map[uint64]time.Time   // by table
}

// write has the nodes write the files of the committed switch, and opens its tables. It needs no store.
func (w *rewinder) write(ctx context.Context) error {
	job := w.job
	if job.Rewind.Switch.GetStage() != pb.Switch_COMMITTED {
		return errors.New("its switch has been given up")
	}
	ctx, end := w.until(ctx, func() bool { return w.run.job.Rewind.Patch != job.Rewind.Patch })
	defer end()
	w.moved("", 0)
	s := &switchWriter{rewinder: w, left: w.closedGroups(), refused: map[uint64]time.Time{}}
	for chosen := s.left; ; {
		next, err := s.pass(ctx, chosen)
		switch {
		case errors.Is(err, errLost):
			w.Log.Warn("a restore has lost a file of a patch, and will compare its tables again", "job", job.Id)
			return errors.Join(err, w.step(&pb.StepRewind{Step: &pb.StepRewind_Lose{Lose: true}}))
		case err != nil:
			return err
		case next != nil:
			chosen = next
		case len(chosen) == len(s.left):
			return w.step(&pb.StepRewind{Step: &pb.StepRewind_Open{Open: true}})
		default:
			if err := s.open(chosen); err != nil {
				return err
			}
			chosen = s.left
		}
	}
}

// closedGroups returns the groups of the committed switch.
func (w *rewinder) closedGroups() (groups []*closedGroup) {
	r, s := w.job.Request, w.job.Rewind.Switch
	committed := map[string]*pb.PatchFile{}
	for _, file := range s.Commit.Files {
		committed[string(file.Sha256)+strings.Join(file.Nodes, "\x00")] = file
	}
	compared := map[uint64]*rewound{}
	for _, t := range w.tables {
		compared[t.live.GetId()] = t
	}
	layout, byName := w.Layout(), map[string]*closedGroup{}
	for _, id := range s.Tables {
		name := plan.GroupName(strings.TrimPrefix(layout.Table(id).GetName(), r.Prefix), r.GroupBy)
		if byName[name] == nil {
			byName[name] = new(closedGroup)
			groups = append(groups, byName[name])
		}
		g, t := byName[name], compared[id]
		g.tables = append(g.tables, id)
		if t == nil {
			g.files = s.Commit.Files
			continue
		}
		g.writes, g.writeBytes = t.group.cost.Writes, t.group.cost.Bytes
		for _, file := range t.files {
			g.files = append(g.files, committed[string(file.Sha256)+strings.Join(file.Nodes, "\x00")])
		}
	}
	return groups
}

// pass writes what is left for some groups. If one is held up, and some group of the switch is not, it returns those for the next pass instead.
func (s *switchWriter) pass(ctx context.Context, chosen []*closedGroup) (next []*closedGroup, _ error) {
	rewind, tables, listed := s.job.Rewind, map[uint64]bool{}, map[*pb.PatchFile]bool{}
	var files []*pb.PatchFile
	for _, g := range chosen {
		for _, id := range g.tables {
			tables[id] = true
		}
		for _, file := range g.files {
			if !listed[file] {
				listed[file], files = true, append(files, file)
			}
		}
	}
	s.written = map[*pb.PatchFile]bool{}
	passing, cancel := context.WithCancel(ctx)
	var watching parallel.Tasks
	defer watching.Wait()
	defer cancel()
	if len(s.left) > 1 && s.Versions.InUse() >= openGroupsVersion {
		watching.Go(func() {
			defer cancel()
			for next == nil && parallel.Sleep(passing, holdUpPoll) {
				next = s.instead(chosen)
			}
		})
	}
	writer := &patchWriter{
		Runner: s.Runner, patcher: s.rewinder, patch: rewind.Patch, version: rewind.Switch.Version, wrote: s.noteWritten, refused: s.noteRefused,
		writes: func(t *pb.TableRecord) bool {
			return tables[t.GetId()] && t.Rewinding == s.job.Number && t.Version == rewind.Switch.Version
		},
	}
	err := writer.write(passing, files)
	cancel()
	watching.Wait()
	if err == nil || next == nil || ctx.Err() != nil || errors.Is(err, errLost) {
		return nil, err
	}
	for _, g := range chosen {
		g.files = slices.DeleteFunc(slices.Clone(g.files), func(file *pb.PatchFile) bool { return s.written[file] })
	}
	return next, nil
}

func (s *switchWriter) noteWritten(file *pb.PatchFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written[file] = true
}

func (s *switchWriter) noteRefused(spans []*pb.KeySpan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, span := range spans {
		table, _ := keys.Decode(span.Start)
		s.refused[table] = time.Now()
	}
}

// instead returns the groups that are not held up, if one of the present pass is, and otherwise nil.
func (s *switchWriter) instead(chosen []*closedGroup) []*closedGroup {
	inPass := map[*closedGroup]bool{}
	for _, g := range chosen {
		inPass[g] = true
	}
	return jobs.Get(s, func(v *health.View) (free []*closedGroup) {
		s.mu.Lock()
		defer s.mu.Unlock()
		blocked := false
		for _, g := range s.left {
			if s.heldUp(v, g, inPass[g]) {
				blocked = blocked || inPass[g]
			} else {
				free = append(free, g)
			}
		}
		if !blocked {
			return nil
		}
		return free
	})
}

// heldUp reports whether a group waits for a shard or a holder. It needs mu.
func (s *switchWriter) heldUp(v *health.View, g *closedGroup, inPass bool) bool {
	unwritten := false
	for _, file := range g.files {
		if inPass && s.written[file] {
			continue
		} else if absentFor(v, file) > 0 {
			return true
		}
		unwritten = true
	}
	return unwritten && slices.ContainsFunc(g.tables, func(id uint64) bool {
		for shard := range v.ShardsIn(keys.RangeSpan(id, s.job.Request.Start, s.job.Request.End)) {
			if !v.MayServe(shard) {
				return true
			}
		}
		return time.Since(s.refused[id]) < refusalLife
	})
}

// open opens some of the groups that are left, but not all.
func (s *switchWriter) open(groups []*closedGroup) error {
	step, opened := new(pb.StepRewind_Groups), map[*closedGroup]bool{}
	for _, g := range groups {
		opened[g] = true
		step.Tables = append(step.Tables, g.tables...)
		step.Writes += g.writes
		step.WriteBytes += g.writeBytes
	}
	if s.job.Request.GroupBy != "" {
		step.Groups = int64(len(groups))
	}
	slices.Sort(step.Tables)
	s.left = slices.DeleteFunc(slices.Clone(s.left), func(g *closedGroup) bool { return opened[g] })
	return s.step(&pb.StepRewind{Step: &pb.StepRewind_OpenGroups{OpenGroups: step}})
}
