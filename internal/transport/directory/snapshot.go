package directory

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/access"
)

// leastLog is the fewest changes that a leader remembers for copies that have fallen behind.
const leastLog = 4096

// A Snapshot is the list of tables at one moment. It never changes, and is safe for concurrent
// reading. Only one goroutine at a time may make newer ones from it.
type Snapshot struct {
	head     *pb.TableChanges // all but its tables and openings
	openings *pb.Openings     // may be nil
	tables   *btree.BTreeG[entry]
	unopened *btree.BTreeG[entry] // the names that cancelled restores left without a table
	// log holds the latest changes, which end at head.Position. Only a leader keeps it.
	log []*pb.ListedTable
	// verdicts is shared with the previous snapshot unless waiters may now find something else.
	verdicts *verdicts
}

type entry struct {
	name string
	*pb.ListedTable
}

// Feed names the series of snapshots that s belongs to. It is 0 if s is nil.
func (s *Snapshot) Feed() uint64 { return s.position().Feed }

func (s *Snapshot) position() *pb.TableChangesRequest {
	if s == nil {
		return &pb.TableChangesRequest{}
	}
	return &pb.TableChangesRequest{Feed: s.head.Feed, Position: s.head.Position, Openings: s.openings.GetMadeUnixMs()}
}

// apply returns s with changes, which it keeps. s may be nil if they are whole.
func (s *Snapshot) apply(changes *pb.TableChanges) *Snapshot {
	const degree = 32
	next := &Snapshot{head: changes, openings: changes.Openings, verdicts: new(verdicts)}
	if next.openings == nil && !changes.Whole {
		next.openings = s.openings
	}
	switch {
	case changes.Whole:
		next.tables = btree.NewG(degree, func(a, b entry) bool { return a.name < b.name })
		next.unopened = next.tables.Clone()
	case len(changes.Tables) == 0:
		next.tables, next.unopened = s.tables, s.unopened
		if len(changes.ClaimedPrefixes) == 0 && len(s.head.ClaimedPrefixes) == 0 && slices.Equal(changes.UnopenedPrefixes, s.head.UnopenedPrefixes) {
			next.verdicts = s.verdicts
		}
	default:
		next.tables, next.unopened = s.tables.Clone(), s.unopened.Clone()
	}
	for _, t := range changes.Tables {
		keepIf(t.Table.State != "", next.tables, entry{t.Table.Name, t})
		keepIf(t.Unopened, next.unopened, entry{t.Table.Name, t})
	}
	changes.Tables, changes.Openings = nil, nil
	return next
}

func keepIf(keep bool, tree *btree.BTreeG[entry], e entry) {
	if keep {
		tree.ReplaceOrInsert(e)
	} else {
		tree.Delete(e)
	}
}

// Next returns a leader's next snapshot, and fills in the position of changes, which it keeps.
// s may be nil if they are whole.
func (s *Snapshot) Next(changes *pb.TableChanges) *Snapshot {
	if changes.Whole {
		return s.apply(changes)
	}
	log := append(s.log, changes.Tables...) //nolint:gocritic // s reads only its own length
	changes.Position = s.head.Position + uint64(len(changes.Tables))
	next := s.apply(changes)
	// A copy that is further behind than the list is long does better with the whole list.
	if keep := max(next.tables.Len(), leastLog); len(log) > 2*keep {
		log = append([]*pb.ListedTable(nil), log[len(log)-keep:]...)
	}
	next.log = log
	return next
}

// since returns the changes that a copy lacks, or false if it needs the whole list.
func (s *Snapshot) since(at *pb.TableChangesRequest) ([]*pb.ListedTable, bool) {
	behind := s.head.Position - at.Position
	if at.Feed != s.head.Feed || behind > uint64(len(s.log)) {
		return nil, false
	}
	return s.log[uint64(len(s.log))-behind:], true
}

// within yields, in order, the tables whose names come after `after` and lie in a selection's ranges.
func (s *Snapshot) within(of selection, after string) iter.Seq[entry] {
	return entriesWithin(s.tables, of, after)
}

func entriesWithin(tree *btree.BTreeG[entry], of selection, after string) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		more, from := true, after+"\x00"
		first := sort.Search(len(of.ranges), func(i int) bool { return of.ranges[i].To > from })
		for i := first; more && i < len(of.ranges); i++ {
			tree.AscendRange(entry{name: max(of.ranges[i].From, from)}, entry{name: of.ranges[i].To}, func(e entry) bool {
				more = (of.awaitTurn == nil || of.awaitTurn()) && yield(e)
				return more
			})
		}
	}
}

// A selection is a request's patterns, checked against one snapshot.
type selection struct {
	globs  backup.Globs
	asked  []backup.NameRange // the patterns' ranges
	ranges []backup.NameRange // the parts of those that are in the scope
	scope  access.Scope       // no other table may show in an answer
	costly bool
	// awaitTurn is set by inTurn. It is called before each table, and the work stops short if it returns false.
	awaitTurn func() bool
}

func (s *selection) compile(patterns []string, scope access.Scope) (err error) {
	if s.globs, err = backup.CompileGlobs(patterns); err != nil {
		return invalid(err)
	}
	s.asked = s.globs.Ranges()
	s.ranges, s.scope = scope.Narrow(s.asked), scope
	return nil
}

// spellsOut reports whether the patterns have just this range, whatever the scope.
func (s *selection) spellsOut(r backup.NameRange) bool {
	i := sort.Search(len(s.asked), func(i int) bool { return s.asked[i].From >= r.From })
	return i < len(s.asked) && s.asked[i] == r
}

// redact returns a table without its reason if the scope is limited, since a reason may name other tables and their files.
func (s *selection) redact(t *api.Table) *api.Table {
	if t.Reason != "" && !s.scope.All() {
		t = proto.CloneOf(t)
		t.Reason = "an operator can see why"
	}
	return t
}

func invalid(err error) error { return api.Errorf(api.Reason_REASON_INVALID, "%v", err) }

// names yields the names that the selection could match.
func (s *Snapshot) names(of selection) iter.Seq[string] {
	return func(yield func(string) bool) {
		for e := range s.within(of, "") {
			if of.scope.Has(e.name) && !yield(e.name) {
				return
			}
		}
	}
}

// count returns how many tables must be looked at for a selection, or limit if that is less.
func (s *Snapshot) count(of selection, after string, limit int) (count int) {
	for _, tree := range []*btree.BTreeG[entry]{s.tables, s.unopened} {
		for range entriesWithin(tree, of, after) {
			if count++; count == limit {
				return count
			}
		}
	}
	return count
}

// secondsLeft returns how long until a table is expected to open, or 0 if that is not known.
func (s *Snapshot) secondsLeft(t *pb.ListedTable) float64 {
	if t.Table.State != api.TableRestoring || t.Table.Reason != "" { // with a reason, it waits for the store
		return 0
	}
	o := s.openings
	i, _ := slices.BinarySearch(o.GetLastTables(), t.Table.Id)
	if i == len(o.GetLastTables()) || o.FirstTables[i] > t.Table.Id {
		return 0
	}
	return SecondsLeft(time.Duration(o.MadeUnixMs+o.AfterMs[i]-s.head.NowUnixMs) * time.Millisecond)
}

// SecondsLeft returns what clients are told of a table that is expected to open after a wait. It is
// positive even if the table is overdue, since zero means that the time is not known.
func SecondsLeft(wait time.Duration) float64 { return max(0.1, wait.Seconds()) }

// row returns a table as a listing shows it. The caller must not change it.
func (s *Snapshot) row(t *pb.ListedTable) *api.Table {
	left := s.secondsLeft(t)
	if left == 0 {
		return t.Table
	}
	row := proto.CloneOf(t.Table)
	row.SecondsLeft = left
	return row
}

// hidden returns the error for a look-up of a table that cannot be used, or nil if only the catalog can tell.
func (s *Snapshot) hidden(name string) error {
	e, found := s.tables.Get(entry{name: name})
	switch {
	case found && e.Job != "":
		return BeingRestored(e.Table.Id, name, e.Job, s.secondsLeft(e.ListedTable))
	case !found && s.head.Dispute == "" && !s.mayBeClaimed(backup.NameRange{From: name, To: name + "\x00"}):
		return NoSuchTable(name)
	}
	return nil
}

// mayBeClaimed reports whether a job has yet to write tables whose names may lie in a range.
func (s *Snapshot) mayBeClaimed(names backup.NameRange) bool {
	return slices.ContainsFunc(s.head.ClaimedPrefixes, func(prefix string) bool { return hasPrefixed(names, prefix) })
}

// hasPrefixed reports whether a range holds a name that begins with prefix.
func hasPrefixed(names backup.NameRange, prefix string) bool {
	claimed := backup.NamesWithPrefix(prefix)
	return claimed.From < names.To && names.From < claimed.To
}

// mayLack reports whether a job has yet to write tables that a selection could match.
func (s *Snapshot) mayLack(of selection) bool {
	return slices.ContainsFunc(s.head.ClaimedPrefixes, func(prefix string) bool { return s.mayLackUnder(prefix, of) })
}

// mayLackUnder reports whether a selection could match a name that begins with prefix, and that no table has.
func (s *Snapshot) mayLackUnder(prefix string, of selection) bool {
	return slices.ContainsFunc(of.ranges, func(r backup.NameRange) bool {
		return hasPrefixed(r, prefix) && (!r.Single() || !s.tables.Has(entry{name: r.From}))
	})
}

// claimants returns the jobs that have yet to write tables which a selection's wildcards could match.
func (s *Snapshot) claimants(of selection) (jobs []uint64) {
	// A scope can narrow a wildcard to single names. A wait does not insist on those, as it does on one that a pattern spells out.
	open := func(r backup.NameRange) bool {
		return !r.Single() || !of.spellsOut(r) && !s.tables.Has(entry{name: r.From}) && of.globs.Match(r.From)
	}
	for i, job := range s.head.ClaimingJobs {
		if slices.ContainsFunc(of.ranges, func(r backup.NameRange) bool { return hasPrefixed(r, s.head.ClaimedPrefixes[i]) && open(r) }) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// NoSuchTable returns the error for a name that no table has.
func NoSuchTable(name string) error {
	return api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table %q", name)
}

// BeingRestored returns the error for a table that a job has yet to open. secondsLeft is 0 if it is not known.
func BeingRestored(id uint64, name, job string, secondsLeft float64) error {
	failure := &api.Failure{Reason: api.Reason_REASON_BEING_RESTORED, TableId: id, SecondsLeft: secondsLeft}
	if secondsLeft == 0 {
		return failure.Errorf("table %q is being restored by job %s", name, job)
	}
	wait := time.Duration(math.Ceil(secondsLeft)) * time.Second
	return failure.Errorf("table %q is being restored by job %s, and should open in about %v", name, job, wait)
}
