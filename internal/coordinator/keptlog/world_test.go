package keptlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A world is keepers in memory, an unreliable network, and any number of groups of coordinators. It runs in a synctest bubble.
type world struct {
	t       *testing.T
	keepers []*keeperpb.Keeper

	mu          sync.Mutex
	rand        *rand.Rand
	disks       map[uint64]map[uint64]stored // by disk, then lineage
	cut         map[[2]uint64]bool           // by group and disk; group zero stands for all
	runs        map[uint64]*keeperpb.Run     // by disk, for those that name theirs
	lossy       bool
	applied     []string               // the longest history that any group has applied
	forked      bool                   // some group has applied another
	steps       [][]byte               // every command that any group's Raft log has had
	chosen      map[[2]uint64]uint64   // the id of each record that a group has applied, by lineage and index
	losesRecord func(disk uint64) bool // if set, decides whether a call with records gets lost
}

// stored is one copy. It is replaced, never changed.
type stored struct {
	copy    *keeperpb.Copy
	parts   []*keeperpb.Part
	records map[uint64]*keeperpb.Record
}

func newWorld(t *testing.T, seed uint64, keepers int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), disks: map[uint64]map[uint64]stored{}, cut: map[[2]uint64]bool{}, chosen: map[[2]uint64]uint64{}}
	w.runs = map[uint64]*keeperpb.Run{}
	for i := range uint64(keepers) {
		w.keepers = append(w.keepers, &keeperpb.Keeper{Disk: i + 1, Name: fmt.Sprint("n", i+1)})
		w.disks[i+1] = map[uint64]stored{}
	}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for messages that are still on their way
	return w
}

func (w *world) intn(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rand.IntN(n)
}

func (w *world) change(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) cutOff(group uint64, keepers []*keeperpb.Keeper) {
	w.change(func() {
		for _, k := range w.keepers {
			w.cut[[2]uint64{group, k.Disk}] = Has(keepers, k.Disk)
		}
	})
}

// mishap reports whether something goes wrong, as one in n things does in a lossy world.
func (w *world) mishap(n int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lossy && w.rand.IntN(n) == 0
}

func (w *world) delay() time.Duration {
	if w.mishap(8) {
		return time.Duration(w.intn(int(time.Second)))
	}
	return time.Duration(w.intn(int(10 * time.Millisecond)))
}

func (w *world) holders(group uint64) (holders []Holder) {
	for _, k := range w.keepers {
		if list, err := (link{w, group, k.Disk}).List(w.t.Context()); err == nil {
			holders = append(holders, Holder{Keeper: k, Copies: list.Copies})
		}
	}
	return holders
}

func (w *world) plan(own *keeperpb.Head, group uint64) *Recovery {
	r, err := PlanRecovery(own, w.holders(group), nil)
	must(w.t, err)
	return r
}

// force goes on from a recovery's copy. The copy is read in a world of its own, since nothing acts on it.
func (g *group) force(ctx context.Context, r *Recovery, keepers []*keeperpb.Keeper) error {
	copied := g.State
	if r.Source != nil {
		copied = (&world{t: g.w.t}).newGroup(0).State
		if err := ReadCopy(ctx, copied, r, g.Reach); err != nil {
			return err
		}
	}
	return g.Force(ctx, r, copied, keepers)
}

// A group is coordinators with one state, a list of strings. It implements the inner state and Raft.
type group struct {
	raftgroup.Content
	*Log
	w       *world
	id      uint64
	content // guarded by w.mu
}

type content struct {
	History []string
	Foreign bool // it has changes from before the log began, which the log's first leader lacked
}

func (w *world) newGroup(id uint64) *group {
	g := &group{w: w, id: id}
	g.Log = &Log{State: NewState(g), Raft: g, Reach: func(k *keeperpb.Keeper) keeper.Service { return link{w, id, k.Disk} }}
	return g
}

func (g *group) Group() uint64    { return g.id }
func (g *group) Size() int64      { return 0 }
func (g *group) Rewritten() int64 { return 0 }

func (g *group) Propose(ctx context.Context, command []byte) (any, error) {
	if !parallel.Sleep(ctx, g.w.delay()) || g.w.mishap(30) {
		return nil, errors.New("not proposed")
	}
	g.w.change(func() { g.w.steps = append(g.w.steps, command) })
	result, err := g.State.Apply(0, command)
	g.w.noteChosen(g.State.Head())
	if g.w.mishap(30) {
		return nil, errors.New("outcome unknown")
	}
	return result, err
}

// noteChosen also finds a fork in records that have no entries, such as changes of keepers.
func (w *world) noteChosen(head *keeperpb.Head) {
	w.change(func() {
		place := [2]uint64{head.GetLineage(), head.GetIndex()}
		if id, known := w.chosen[place]; known && id != head.GetId() {
			w.forked = true
		}
		w.chosen[place] = head.GetId()
	})
}

func (g *group) Apply(index uint64, entry []byte) (any, error) {
	w := g.w
	w.mu.Lock()
	defer w.mu.Unlock()
	g.History = append(g.History, string(entry))
	if len(g.State.Head().GetAncestors()) == 0 && index%keeper.MaxEntries != uint64(len(g.History))%keeper.MaxEntries {
		w.t.Errorf("entry %d has the number %d", len(g.History), index)
	}
	shared := min(len(g.History), len(w.applied))
	if g.Foreign || !slices.Equal(g.History[:shared], w.applied[:shared]) {
		w.forked = true
	} else if len(g.History) > shared {
		w.applied = slices.Clone(g.History)
	}
	return string(entry), nil
}

func (g *group) entries() (list []string) {
	g.w.change(func() { list = slices.Clone(g.History) })
	return list
}

func (g *group) Capture() func(io.Writer) error {
	var captured content
	g.w.change(func() { captured = g.content })
	return func(to io.Writer) error { return json.NewEncoder(to).Encode(captured) }
}

func (g *group) Load(from io.Reader) error {
	var loaded content
	err := json.NewDecoder(from).Decode(&loaded)
	g.w.change(func() { g.content = loaded })
	return err
}

// clone returns a group that starts from a copy of g's disks.
func (g *group) clone(id uint64) *group {
	var image bytes.Buffer
	c := g.w.newGroup(id)
	if err := errors.Join(g.State.Capture()(&image), c.State.Load(&image)); err != nil {
		g.w.t.Error(err)
	}
	return c
}

// link is a group's way to one keeper.
type link struct {
	w           *world
	group, disk uint64
}

// call delivers a request, even if its caller has given up meanwhile.
func (l link) call(ctx context.Context, lineage uint64, serve func(*stored)) (*keeperpb.Copy, error) {
	w, answer := l.w, make(chan *keeperpb.Copy, 1)
	go func() {
		time.Sleep(w.delay())
		var result *keeperpb.Copy
		lost := w.mishap(20)
		w.change(func() {
			if lost || w.cut[[2]uint64{l.group, l.disk}] || w.cut[[2]uint64{0, l.disk}] {
				return
			}
			s := w.disks[l.disk][lineage]
			if s.copy == nil {
				s = stored{copy: &keeperpb.Copy{}, records: map[uint64]*keeperpb.Record{}}
			}
			serve(&s)
			w.disks[l.disk][lineage], result = s, proto.CloneOf(s.copy)
			result.Run = w.runs[l.disk]
		})
		time.Sleep(w.delay())
		answer <- result
	}()
	select {
	case result := <-answer:
		if result == nil || w.mishap(20) {
			return nil, errors.New("no answer")
		}
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l link) List(ctx context.Context) (*keeperpb.Copies, error) {
	list := &keeperpb.Copies{Disk: l.disk, Copies: map[uint64]*keeperpb.Copy{}}
	_, err := l.call(ctx, 0, func(*stored) {
		for lineage, s := range l.w.disks[l.disk] {
			list.Copies[lineage] = s.copy
		}
	})
	return list, err
}

func (l link) Describe(ctx context.Context, target *keeperpb.Target) (*keeperpb.Copy, error) {
	return l.call(ctx, target.Lineage, func(*stored) {})
}

func (l link) Promise(ctx context.Context, r *keeperpb.PromiseRequest) (*keeperpb.PromiseReply, error) {
	reply := &keeperpb.PromiseReply{}
	var err error
	reply.Copy, err = l.call(ctx, r.Target.Lineage, func(s *stored) {
		if next := keeper.AfterPromise(s.copy, r); next != nil {
			if s.copy, reply.Granted = next, true; next.Last.GetIndex() == r.Next {
				reply.Proposed = s.records[r.Next]
			}
		}
	})
	return reply, err
}

func (l link) Append(ctx context.Context, r *keeperpb.AppendRequest) (*keeperpb.Copy, error) {
	var lost bool
	if l.w.change(func() { lost = len(r.Records) > 0 && l.w.losesRecord != nil && l.w.losesRecord(l.disk) }); lost {
		return nil, errors.New("no answer")
	}
	return l.call(ctx, r.Target.Lineage, func(s *stored) {
		next, records := keeper.AfterAppend(s.copy, r)
		s.copy, s.records = next, maps.Clone(s.records)
		for _, record := range records {
			s.records[record.Index] = record
		}
	})
}

func (l link) Install(ctx context.Context, target *keeperpb.Target, produce keeper.Parts) (*keeperpb.Copy, error) {
	var parts []*keeperpb.Part
	if err := produce(func(part *keeperpb.Part) error { parts = append(parts, part); return nil }); err != nil {
		return nil, err
	}
	checkpoint := &keeperpb.Checkpoint{Head: parts[len(parts)-1].GetHead()}
	for _, part := range parts {
		checkpoint.Bytes += int64(len(part.GetChunk()))
	}
	return l.call(ctx, target.Lineage, func(s *stored) {
		if next := keeper.AfterInstall(s.copy, checkpoint); next != nil {
			s.copy, s.parts = next, parts
		}
	})
}

func (l link) Fetch(ctx context.Context, r *keeperpb.FetchRequest, yield func(*keeperpb.Part) error) error {
	var parts []*keeperpb.Part
	_, err := l.call(ctx, r.Target.Lineage, func(s *stored) {
		after, last := max(r.After, s.copy.Checkpoint.GetHead().GetIndex()), s.copy.Chosen.GetIndex()
		if after > r.After {
			parts = slices.Clone(s.parts)
		}
		if r.Unchosen {
			last = s.copy.Last.GetIndex()
		}
		for i := after + 1; i <= last; i++ {
			parts = append(parts, &keeperpb.Part{Kind: &keeperpb.Part_Record{Record: s.records[i]}})
		}
	})
	for i := 0; err == nil && i < len(parts); i++ {
		err = yield(parts[i])
	}
	return err
}
