package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
)

// ErrNotOwner means that a repository's history does not let a cluster add a point.
var ErrNotOwner = errors.New("this cluster may not add to the repository")

var errOldCopy = notOwner("another cluster has taken a repository over from this one, and this may be an old copy of it")

// A Ledger is what a cluster durably knows of histories.
type Ledger interface {
	// Record returns once the position is saved.
	Record(Position) error
	// Recorded reports whether the position, or a later one of its term, has been saved, and it has not been surrendered.
	Recorded(Position) bool
	// Began reports whether any position of the term has been saved, even if it has been surrendered.
	Began(term string) bool
	// Surrender saves that another owner has followed the position, and so all earlier ones of its term. It ignores unknown terms.
	Surrender(Position) error
	// Restored reports whether the cluster has restored all of a point that is not partial, and still has any of those tables.
	Restored(point string) bool
	// Sources returns the points from which the cluster has any tables, except under a prefix beside others.
	Sources() []string
	// Added reports whether the cluster remembers adding a point.
	Added(point string) bool
	// AddedTo reports whether the cluster remembers adding any point at a URL.
	AddedTo(url string) bool
	// SetLeft saves whether the cluster has been replaced at a URL, and HasLeft reports that. Terms cannot show it in a
	// repository that has been emptied, or in a copy from before the history.
	SetLeft(url string, left bool) error
	HasLeft(url string) bool
	HasLeftAny() bool
}

// An Author is a cluster that adds points. It owns a repository if it has recorded the position of its history.
// Otherwise it may claim one that it has never owned, if it has restored the newest point or there has been none.
type Author struct {
	Cluster string
	// URL is the repository's. By it the cluster knows one whose history does not name it.
	URL    string
	Ledger Ledger
	Terms  *Terms
	// TakeOver lets a job claim any repository, once.
	TakeOver bool
	// TakeOverFrom, if set, is the [State.Owner] that the operator meant. The take-over lapses once anyone else begins a term.
	TakeOverFrom string
	// EarlyTakeOver is for a job that was given a take-over during an upgrade, and so may have begun with no claim.
	// It lets the job claim only a repository that still has no history.
	EarlyTakeOver bool
	// Upgrading means that a release which knows no history may yet lead the cluster. The author then stores no entry.
	Upgrading bool
}

// upgrading is Upgrading, unless an entry of the author's own shows that the upgrade has finished since.
func (a Author) upgrading(s *State) bool {
	return a.Upgrading && !slices.ContainsFunc(s.Terms, func(t term) bool { return a.Ledger.Began(t.Term) })
}

// Terms gives positions to the entries of one leading coordinator. It is kept only in memory, so that a copy of
// the cluster's disks continues none of its terms. The zero value is ready, and it is safe for concurrent use.
type Terms struct {
	mu     sync.Mutex
	secret string
	ends   map[string]termEnd
}

// A termEnd is the last entry that has been given a position in a term. It may never have been stored.
type termEnd struct {
	entries uint64
	change  string
}

// next returns the position of the entry that makes a change after another entry. A repeated call gives the same one.
func (t *Terms) next(after Position, change string, newTerm bool) Position {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ends == nil {
		t.secret, t.ends = backup.NewID(), map[string]termEnd{}
	}
	wanted := termEnd{after.Entries + 1, change}
	if end, own := t.ends[after.Term]; own && !newTerm && (end.entries == after.Entries || end == wanted) {
		t.ends[after.Term] = wanted
		return Position{after.Term, wanted.entries}
	}
	id := hexDigest(fmt.Appendln(nil, t.secret, after, change))[:16]
	if _, begun := t.ends[id]; !begun {
		t.ends[id] = termEnd{1, change}
	}
	return Position{id, 1}
}

// claim makes the author the repository's owner, with a history whose newest point is dated before the clock's time.
func (a Addition) claim(ctx context.Context, clock func() time.Time) (*State, error) {
	s, err := extend(ctx, a.Store, a.Key, func(s *State) (*history, error) {
		now := clock().Truncate(time.Millisecond) // only now, or a point that another job is storing would look misdated
		owns, err := a.owns(ctx, s)
		if err == nil && !owns {
			err = a.checkClaim(ctx, s)
		}
		switch newest := last(s.points()); {
		case err != nil:
			return nil, err
		case !now.After(TimeOf(newest)):
			return nil, fmt.Errorf("the repository's newest point is dated after this clock's %s; set the clocks right, and if that point's was far ahead, delete %s",
				now.UTC().Format(TimeLayout), rootName(newest))
		case owns && !a.mayTakeOver(s) && s.number > 0 && !s.unknown(newest) && !TimeOf(s.Newest).After(now):
			return nil, nil
		case now.After(TimeOf(s.expected)): // a copy may yet bring it, so only a misdated one is given up
			return a.nextEntry(ctx, s, max(newest, s.expected))
		default:
			return a.nextEntry(ctx, s, newest)
		}
	})
	if err != nil {
		return nil, err
	} else if !a.Author.Ledger.HasLeft(a.Author.URL) {
		return s, nil
	}
	return s, a.Author.setLeft(false)
}

// admit has the history cover a point, whose root may then be stored.
func (a Addition) admit(ctx context.Context, id string) error {
	_, err := extend(ctx, a.Store, a.Key, func(s *State) (*history, error) {
		owns, err := a.owns(ctx, s)
		switch {
		case err != nil || owns:
		case s.number == 0: // the attempt began during an upgrade, and so has stored no claim
			err = a.checkClaim(ctx, s)
		default:
			err = a.replaced(s)
		}
		if err != nil || s.number > 0 && id <= s.Newest {
			return nil, err
		}
		return a.nextEntry(ctx, s, max(id, s.Newest))
	})
	return err
}

// Owns reports whether the author may add a point with no claim.
func (a Addition) Owns(ctx context.Context) (bool, error) {
	s, err := ReadState(ctx, a.Store)
	if err != nil {
		return false, err
	}
	return a.owns(ctx, s)
}

// owns reports whether the author has recorded the history's position, and has added the newest point if no entry covers that.
func (a Addition) owns(ctx context.Context, s *State) (bool, error) {
	end := last(s.Terms)
	if s.lost || end.Entries == 0 && (a.Author.Ledger.HasLeft(a.Author.URL) || a.Author.mayHaveLeft(s)) {
		return false, nil
	}
	if s.number > 0 && (a.Author.upgrading(s) || end.Cluster != a.Author.Cluster || end.Entries > 0 && !a.Author.Ledger.Recorded(end.Position)) {
		return false, nil
	}
	if id := last(s.points()); id != "" && (s.number == 0 || s.unknown(id)) {
		b, err := Open(ctx, a.Store, a.Key, id)
		if errors.Is(err, backup.ErrInvalid) || errors.Is(err, backup.ErrKey) { // --full must work beside a damaged point
			return a.Author.Ledger.Added(id), nil
		}
		return err == nil && b.Point.Cluster == a.Author.Cluster, err
	}
	return s.number > 0 || len(s.listed) > 0 || s.expected == "", nil // a copy may be bringing another cluster's points
}

// mayTakeOver reports whether the job has a take-over that it has not used. Even the owner uses it, by beginning a term.
func (a Addition) mayTakeOver(s *State) bool {
	return a.Author.EarlyTakeOver && s.number == 0 && !s.lost ||
		a.Author.TakeOver && !slices.ContainsFunc(s.Terms, func(t term) bool { return t.Job == a.Folder })
}

// checkClaim fails unless the author may become the owner.
func (a Addition) checkClaim(ctx context.Context, s *State) error {
	if a.Author.upgrading(s) && s.number > 0 {
		return fmt.Errorf("%w: cluster %s keeps a history there, which needs a newer cluster version; run `longshore upgrade finish` first, or use another repository",
			ErrNotOwner, last(s.Terms).Cluster)
	}
	if err := s.InferTerms(ctx, a.Store, a.Key); err != nil {
		return err
	}
	owner, err := s.Owner(ctx, a.Store, a.Key)
	newest := last(s.points())
	switch from := a.Author.TakeOverFrom; {
	case err != nil:
		return err
	case a.mayTakeOver(s) && from != "" && owner != from && owner != a.Author.Cluster && !a.Author.Ledger.Began(owner):
		return a.replaced(s)
	case a.mayTakeOver(s) && a.Author.upgrading(s) && !slices.Equal(s.Terms, a.Author.termsAfterTakeOver(s)):
		return fmt.Errorf("%w: the take-over would dispute another owner's points, which needs a newer cluster version; "+
			"run `longshore upgrade finish` first, or use another repository", ErrNotOwner)
	case a.mayTakeOver(s):
		return nil
	case s.lost && owner == a.Author.Cluster: // nothing shows that it has been replaced, and the entries may return
		return notOwner("all the entries of its history are lost")
	case owner == a.Author.Cluster && !a.Author.Ledger.HasLeft(a.Author.URL) && a.Author.mayHaveLeft(s):
		return errOldCopy
	case slices.ContainsFunc(s.Terms, func(t term) bool { return t.Cluster == a.Author.Cluster }), a.Author.Ledger.HasLeft(a.Author.URL),
		slices.ContainsFunc(s.Rejected, func(r reach) bool { return r.Cluster == a.Author.Cluster }), newest != "" && a.Author.Ledger.AddedTo(a.Author.URL):
		return a.replaced(s)
	case newest == "" && s.Newest == "" && s.expected == "":
		return nil
	case newest == "" || newest < s.expected:
		return notOwner("its history is another cluster's, and its point %s is not there yet, or has been deleted", max(s.Newest, s.expected))
	case !a.Author.Ledger.Restored(newest):
		return notOwner("its newest point, %s, is from another cluster, and this one has not restored all that cluster's tables from it", newest)
	case a.Author.mayHaveLeft(s):
		return errOldCopy
	case len(a.Author.Ledger.Sources()) > 0 && !slices.Equal(s.Terms, a.Author.termsAfterTakeOver(s)):
		return notOwner("this cluster may have gone back to an earlier owner's data, which would dispute the points since")
	}
	ousted := false // a copy has replaced the history that had the author's terms
	err = eachOf(ctx, a.Store, a.Key, s.aside(), readable(func(b *backup.Backup) { ousted = ousted || b.Point.Cluster == a.Author.Cluster }))
	if err != nil {
		return err
	} else if ousted {
		return a.replaced(s)
	}
	b, err := Open(ctx, a.Store, a.Key, newest)
	if err == nil {
		err = s.CheckCovers(ctx, a.Store, a.Key, b, backup.Selection{})
	}
	if lack, found := errors.AsType[lackError](err); found {
		return notOwner("its points are from another cluster, and the restored %s", string(lack))
	}
	return err
}

// replaced explains why a former owner is one no longer. It has the ledger remember that, for copies of the history that do not show it.
func (a Addition) replaced(s *State) error {
	if newest := last(s.points()); s.unknown(newest) {
		return notOwner("point %s is not in its history, so another cluster may have taken the repository over", newest)
	}
	for _, t := range s.Terms {
		if err := a.Author.Ledger.Surrender(t.Position); err != nil {
			return err
		}
	}
	if err := a.Author.setLeft(true); err != nil {
		return err
	}
	if owner := last(s.Terms).Cluster; owner != a.Author.Cluster && owner != "" {
		return notOwner("cluster %s has taken the repository over, so this one's data may be out of date", owner)
	}
	return notOwner("another cluster has taken the repository over, here or in a copy, or this one runs on old disks")
}

func (a Author) setLeft(left bool) error {
	if a.Upgrading || a.URL == "" {
		return nil
	}
	return a.Ledger.SetLeft(a.URL, left)
}

// mayHaveLeft reports whether points may be an old copy of a repository in which the author has been replaced.
func (a Author) mayHaveLeft(s *State) bool {
	return len(s.listed) > 0 && a.Ledger.HasLeftAny() && !a.Ledger.AddedTo(a.URL)
}

func notOwner(format string, args ...any) error {
	return fmt.Errorf("%w: %s; use another repository, or if this cluster has the right data, add a point with --take-over", ErrNotOwner, fmt.Sprintf(format, args...))
}

// nextEntry returns the history with the author as its owner and the given newest point, once its position is recorded.
func (a Addition) nextEntry(ctx context.Context, s *State, newest string) (*history, error) {
	if a.Author.upgrading(s) {
		return nil, nil
	}
	if err := s.InferTerms(ctx, a.Store, a.Key); err != nil {
		return nil, err
	}
	terms, end := slices.Clone(s.Terms), last(s.Terms)
	if a.mayTakeOver(s) {
		terms = a.Author.termsAfterTakeOver(s)
	}
	after := min(max(s.Newest, s.expected), newest)
	if s.number == 0 && len(terms) > 0 { // a copy must still be able to bring the points that it has named
		terms[len(terms)-1].Newest = max(end.Newest, after)
	}
	next := term{
		Position: a.Author.Terms.next(end.Position, a.Folder+newest, a.mayTakeOver(s) || newest < s.Newest),
		Cluster:  a.Author.Cluster, Job: a.Folder, After: after, Newest: newest, TakeOver: a.mayTakeOver(s),
	}
	if next.Term == end.Term {
		terms, next.Job, next.After, next.TakeOver = terms[:len(terms)-1], end.Job, end.After, end.TakeOver
	}
	terms = append(terms, next)
	h := history{
		Terms: terms[max(len(terms)-keptTerms, 0):], Newest: newest, Highest: max(s.Highest, newest), Previous: min(s.expected, newest),
		Gaps: s.Gaps.until(newest), Aside: s.asideWith(), Rejected: s.Rejected,
	}
	return &h, a.Author.Ledger.Record(next.Position)
}
