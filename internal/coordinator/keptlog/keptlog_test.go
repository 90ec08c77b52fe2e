package keptlog

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// scenario runs a test on six keepers and two spare nodes, with a first group that has written "a".
func scenario(t *testing.T, run func(*testing.T, *world, *group, *Writer)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 8)
		g := w.newGroup(1)
		must(t, g.Begin(t.Context(), w.keepers[:6]))
		writer := g.open()
		propose(t, writer, "a")
		time.Sleep(time.Second)
		run(t, w, g, writer)
	})
}

func propose(t *testing.T, writer *Writer, entry string) {
	t.Helper()
	_, err := writer.Propose([]byte(entry))
	must(t, err)
}

func (g *group) expect(entries ...string) {
	g.w.t.Helper()
	if got := g.entries(); !slices.Equal(got, entries) {
		g.w.t.Fatalf("group %d has %.20q, not %.20q", g.id, got, entries)
	}
}

// expectSilence checks that a leader can neither answer nor write.
func (g *group) expectSilence(writer *Writer) {
	g.w.t.Helper()
	before := g.entries()
	go func() { _, _ = writer.Propose([]byte("stale")) }()
	ctx, cancel := context.WithTimeout(g.w.t.Context(), time.Minute)
	defer cancel()
	if writer.Confirm(ctx) == nil {
		g.w.t.Error("a read was confirmed")
	}
	time.Sleep(time.Second)
	g.expect(before...)
}

func TestOldDisksCatchUpBeforeTheyLead(t *testing.T) {
	scenario(t, func(t *testing.T, _ *world, g *group, writer *Writer) {
		old := g.clone(g.id)
		propose(t, writer, "b")
		propose(t, writer, "c")
		_, err := old.Open(t.Context(), false)
		must(t, err)
		old.expect("a", "b", "c")
	})
}

func TestALogBeginsFromItsLeadersStateOnEveryCoordinatorOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 6)
		leader := w.newGroup(1)
		for range 3 * messageBytes / 16 {
			leader.History = append(leader.History, rand.Text())
		}
		inUse := &leader.History[0]
		must(t, leader.Begin(t.Context(), w.keepers))
		if len(w.steps) < 3 || inUse != &leader.History[0] {
			t.Fatalf("the beginning took only %d steps, or replaced the leader's state", len(w.steps))
		}
		for missed := -1; missed < len(w.steps); missed++ {
			follower := w.newGroup(1)
			for i, step := range w.steps {
				if i != missed {
					_, err := follower.State.Apply(0, step)
					must(t, err)
				}
			}
			if began := follower.State.Head() != nil; began != (missed < 0) {
				t.Errorf("without step %d, began is %v", missed, began)
			} else if began {
				follower.expect(leader.History...)
			}
		}
	})
}

func TestAStateIncludesOnlyTheChangesUpToItsPlaceInTheLog(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		states := []*group{w.newGroup(1), g.clone(1)}
		propose(t, writer, "b")
		forced := g.clone(1)
		must(t, forced.Begin(t.Context(), w.keepers))
		states = append(states, g, forced)
		for i, own := range states {
			for j, other := range states {
				if got := own.State.Includes(other.State.LastChange()); got != (i >= j) {
					t.Errorf("state %d includes state %d: %v", i, j, got)
				}
			}
		}
	})
}

func TestAReplacedLeaderIsSilentEvenBesideARolledBackKeeper(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		var oldDisk map[uint64]stored
		w.change(func() { oldDisk = maps.Clone(w.disks[3]) })
		w.cutOff(1, w.keepers[2:])
		w.cutOff(2, w.keepers[:2])
		propose(t, g.clone(2).open(), "b")
		w.cutOff(2, w.keepers)
		w.change(func() { w.disks[3] = oldDisk })
		w.cutOff(1, w.keepers[3:])
		g.expectSilence(writer)
	})
}

func TestAnotherGroupWaitsForTheOperator(t *testing.T) {
	scenario(t, func(t *testing.T, _ *world, g *group, writer *Writer) {
		if _, err := g.clone(2).Open(t.Context(), false); !errors.Is(err, ErrOtherGroup) {
			t.Fatal(err)
		}
		propose(t, writer, "b")
	})
}

func TestTooFewKeepersAreNamed(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		w.cutOff(0, w.keepers[:3])
		g.expectSilence(writer)
		_, lacking := writer.Overdue(time.Second)
		_, err := g.clone(1).Open(t.Context(), false)
		for _, err := range []error{lacking, err} {
			if want := "needs 4 of the 6 processes that keep its log, and lacks n1, n2, n3"; !strings.Contains(err.Error(), want) {
				t.Errorf("%q lacks %q", err, want)
			}
		}
	})
}

func TestALongLogBecomesACheckpointThatRecoversWhole(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		for range 12 {
			var entry strings.Builder
			for entry.Len() < 300<<10 {
				entry.WriteString(rand.Text())
			}
			propose(t, writer, entry.String())
		}
		for _, k := range w.keepers { // each write begins at most one checkpoint
			time.Sleep(time.Second)
			propose(t, writer, k.Name)
		}
		w.cutOff(1, w.keepers)
		w.cutOff(2, w.keepers[:2])
		fresh, r := w.newGroup(2), w.plan(nil, 2)
		if !r.Complete() || r.Copy.Checkpoint.Bytes < messageBytes/2 {
			t.Fatalf("the plan is %v", r)
		}
		must(t, fresh.Fetch(t.Context(), r.Source, r.Copy.Last.Lineage))
		fresh.open()
		fresh.expect(g.entries()...)
	})
}

func TestNewKeepersSufficeOnceTheyAreAppointed(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		w.cutOff(0, w.keepers[7:])
		if failed, err := writer.Appoint(w.keepers[2:], time.Second); err != nil || !Same(failed, w.keepers[7:]) || !Same(g.State.Head().Keepers, w.keepers[:6]) {
			t.Fatalf("appointing an absent keeper: %v, %v", failed, err)
		}
		w.cutOff(0, nil)
		_, err := writer.Appoint(w.keepers[2:], time.Second)
		must(t, err)
		w.cutOff(0, w.keepers[:4])
		propose(t, writer, "b")
		next := g.clone(2)
		next.open()
		next.expect("a", "b")
	})
}

func TestForcingKeepsTheLastRecordAndClosesTheOldLineage(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		w.cutOff(2, w.keepers[:4])
		fresh, r := w.newGroup(2), w.plan(nil, 2)
		if r.Complete() {
			t.Fatal("two keepers vouch for a copy")
		}
		must(t, fresh.force(t.Context(), r, w.keepers[4:]))
		propose(t, fresh.open(), "b")
		fresh.CloseAncestors(t.Context(), w.holders(2))
		fresh.expect("a", "b")

		time.Sleep(time.Second)
		g.expectSilence(writer)
		if again := w.plan(g.State.Head(), 1); !again.Complete() || again.Copy.Last.Lineage != fresh.State.Head().Lineage {
			t.Errorf("the old coordinators would recover %v", again)
		}
	})
}

func TestChoose(t *testing.T) {
	for _, c := range []struct{ why, current, candidates, want string }{
		{"two a zone", "", "a1 a2 a3 a4 b1 b2 b3 c1 c2 A1", "a1 a2 b1 b2 c1 c2"},
		{"coordinators fill up", "", "a1 a2 a3 a4 B1 B2 B3", "B1 B2 a1 a2 a3 a4"},
		{"no needless change", "a3 a4 b2 b3 c1 c2", "a1 a2 a3 a4 b1 b2 b3 c1 c2", "a3 a4 b2 b3 c1 c2"},
		{"a zone is away", "a1 a2 b1 b2 c1 c2", "a1 a2 a3 a4 b1 b2 b3 c1! c2!", "a1 a2 a3 b1 b2 b3"},
		{"and back", "a1 a2 a3 b1 b2 b3", "a1 a2 a3 b1 b2 b3 c1 c2", "a1 a2 b1 b2 c1 c2"},
		{"small zones", "", "a1 a2 a3 a4 b1 c1 A1 B1 C1", "A1 B1 C1 a1 b1 c1"},
		{"which then stay", "A1 B1 C1 a1 b1 c1", "a1 a2 a3 a4 b1 c1 A1 B1 C1", "A1 B1 C1 a1 b1 c1"},
		{"five nodes", "", "a1 a2 b1 b2 c1 A1 B1 C1", "C1 a1 a2 b1 b2 c1"},
		{"coordinators without a zone", "", "a1 a2 a3 b1 b2 b3 c1 X1 X2 X3", "X1 X2 X3 a1 b1 c1"},
		{"the absent stay for want of others", "a1 a2 a3 A1 A2 A3", "a1 a2! a3 a4! A1 A2 A3", "A1 A2 A3 a1 a2 a3"},
		{"a zone is being stopped", "A1 B1 C1 a1 b1 c1", "a1? a2? b1 c1 A1! B1 C1", "A1 B1 C1 a1 b1 c1"},
		{"two of four may be stopped already", "a1 a2 a3 a4 a5 a6", "a1? a2? a3~ a4~ a5 a6 A1 A2", "A1 A2 a3 a4 a5 a6"},
		{"a draining node", "a1 a2 a3 a4 a5 a6", "a1? a2 a3 a4 a5 a6 A1", "A1 a2 a3 a4 a5 a6"},
	} {
		current, _ := parseKeepers(c.current)
		_, candidates := parseKeepers(c.candidates)
		if got := strings.Join(Names(Choose(current, candidates)), " "); got != c.want {
			t.Errorf("%s: chose %s, not %s", c.why, got, c.want)
		}
	}
}

// In parseKeepers, a name is a zone's letter and a number. A capital letter is a coordinator; ! marks one that is absent, ? one that is leaving, and ~ one that waits to.
func parseKeepers(names string) (keepers []*keeperpb.Keeper, candidates []Candidate) {
	for name := range strings.FieldsSeq(names) {
		k := &keeperpb.Keeper{Disk: uint64(name[0])<<8 | uint64(name[1]), Name: name[:2], Zone: strings.ToLower(name[:1]), Coordinator: name[0] < 'a'}
		keepers, candidates = append(keepers, k), append(candidates, Candidate{k, map[string]Fitness{"!": Absent, "?": Leaving, "~": Waiting}[name[2:]]})
	}
	return keepers, candidates
}

func TestAZoneIsNeededOnlyIfOtherKeepersWouldDoWithoutIt(t *testing.T) {
	for _, c := range []struct{ why, current, candidates, want string }{
		{"spread", "a1 a2 b1 b2 c1 c2", "a1 a2 a3 b1 b2 b3 c1 c2", ""},
		{"chosen while a zone was away", "a1 a2 a3 b1 b2 b3", "a1 a2 a3 b1 b2 b3 c1 c2", "a b"},
		{"or while it came back", "a1 a2 a3 b1 b2 c1", "a1 a2 a3 b1 b2 b3 c1 c2", "a"},
		{"one has died, and has yet to be replaced", "a1 a2 b1 b2 c1 c2", "a1! a2 a3 b1 b2 c1 c2", "b c"},
		{"nobody can replace it", "a1 a2 b1 b2 c1 c2", "a1! a2 b1 b2 c1 c2", ""},
		{"two zones", "a1 a2 a3 b1 b2 b3", "a1 a2 a3 b1 b2 b3", ""},
		{"one zone", "a1 a2 a3 A1 A2 A3", "a1 a2 a3 A1 A2 A3", ""},
	} {
		current, _ := parseKeepers(c.current)
		_, candidates := parseKeepers(c.candidates)
		if got := strings.Join(NeededZones(current, candidates), " "); got != c.want {
			t.Errorf("%s: the zones %q are needed, want %q", c.why, got, c.want)
		}
	}
}

func TestAKeeperInAnotherZoneIsAChange(t *testing.T) {
	before, _ := parseKeepers("a1 b1")
	after, _ := parseKeepers("b1 a1")
	if !Same(before, after) {
		t.Error("the order counts")
	}
	if after[0].Zone = "c"; Same(before, after) {
		t.Error("the zone does not count")
	}
}

// ledBy is a keeper that has just heard from a leader.
type ledBy struct {
	keeper.Service
	leader *keeperpb.Leader
}

func (k ledBy) Describe(ctx context.Context, target *keeperpb.Target) (*keeperpb.Copy, error) {
	held, err := k.Service.Describe(ctx, target)
	if err == nil {
		held = proto.CloneOf(held)
		held.Active = k.leader
	}
	return held, err
}

func TestClonesLeaveALeaderThatIsAtWorkAlone(t *testing.T) {
	scenario(t, func(t *testing.T, _ *world, g *group, writer *Writer) {
		clone := g.clone(g.id)
		clone.Stranger = func(*keeperpb.Leader) bool { return true }
		clone.Reach = func(k *keeperpb.Keeper) keeper.Service {
			return ledBy{g.Reach(k), &keeperpb.Leader{Name: "c1", Address: "there:7000"}}
		}
		if _, err := clone.Open(t.Context(), false); !errors.Is(err, ErrRival) || !strings.Contains(err.Error(), "c1 at there:7000") {
			t.Fatal(err)
		}
		propose(t, writer, "b")
	})
}

func TestNoKeepersAreAppointedOfWhichTooManyHaveJustStopped(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, _ *group, writer *Writer) {
		defer time.AfterFunc(time.Minute, func() { writer.end(context.DeadlineExceeded) }).Stop()
		w.cutOff(0, w.keepers[:2])
		if failed, err := writer.Appoint(w.keepers[:4], time.Second); err != nil || !Same(failed, w.keepers[:2]) {
			t.Fatalf("appointing them: %v, %v", failed, err)
		}
		propose(t, writer, "b")
	})
}
