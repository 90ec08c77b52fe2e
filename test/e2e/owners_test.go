package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

var ownerSeeds = flag.Uint64("owner-seeds", 2, "how many seeds TestNoMixOfCommandsGivesAStalePoint runs")

// A site is a cluster, and what the model knows of it.
type site struct {
	*operator
	name     string
	made     map[*event]bool // as far as its catalog remembers
	restored map[string]bool // by point
	left     map[*vault]bool // it has been refused there as a former owner
	snapshot *site
}

// An event is the addition of a point.
type event struct {
	by           string
	point, value string
	old          bool // the fourth release has added it
	takeOver     bool
	pruned       bool // from any repository, so its time may choose an earlier point
}

// A vault is a repository. Its events are its whole past, which no prune shortens.
type vault struct {
	dir    string
	events []*event
	// rejected has the events that take-overs have removed, here or in a repository that was then copied here.
	rejected []*event
}

// A rivalry runs random commands of several clusters on three repositories, beside a naive model of their histories.
type rivalry struct {
	*operator // has the cluster that checks restores
	*rand.Rand
	sites  []*site
	vaults []*vault
	events []*event // of all the sites
	names  int
}

func TestNoMixOfCommandsGivesAStalePoint(t *testing.T) {
	t.Parallel()
	for seed := range *ownerSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &rivalry{operator: newOperator(t), Rand: rand.New(rand.NewPCG(seed, 0))}
			r.up(3)
			for _, name := range []string{"main", "offsite", "archive"} {
				v := &vault{dir: filepath.Join(r.work, name+"-share", name)}
				r.vaults = append(r.vaults, v)
				r.must(os.MkdirAll(filepath.Join(v.dir, "data"), 0o700)) // an empty folder would pass for an unmounted share
			}
			if seed%2 == 1 {
				r.sites = []*site{r.upgradedSite(), r.newSite(r.operator)}
			} else {
				r.sites = []*site{r.newSite(r.operator), r.newSite(r.operator)}
			}
			r.backUp(r.sites[0], r.vaults[0], false)
			r.copy(r.vaults[0], r.vaults[1], false)
			if seed%2 == 0 {
				r.copy(r.vaults[1], r.vaults[2], false)
			}
			r.takeSnapshot(r.sites[0])
			for range 3 {
				steps := r.steps()
				for _, i := range r.Perm(len(steps)) {
					order := r.Perm(len(r.vaults))
					steps[i](r.sites[r.IntN(len(r.sites))], r.vaults[order[0]], r.vaults[order[1]])
					r.checkRestores()
				}
			}
		})
	}
}

func (r *rivalry) steps() []func(s *site, v, other *vault) {
	return []func(s *site, v, other *vault){
		func(s *site, v, _ *vault) { r.backUp(s, v, true) },
		func(_ *site, v, _ *vault) { r.runSchedules(v) },
		func(s *site, v, _ *vault) { r.restoreOn(s, v); r.runSchedules(v) },
		func(s *site, v, _ *vault) {
			r.replace(s)
			r.restoreOn(s, v)
			r.runSchedules(r.vaults[r.IntN(len(r.vaults))])
		},
		func(s *site, v, _ *vault) { r.goBackOrTakeSnapshot(s); r.runSchedules(v) },
		func(s *site, v, _ *vault) { r.backUp(s, v, r.IntN(2) == 0, func() { s.kill(); s.up(3) }) },
		func(_ *site, v, other *vault) { r.copy(v, other, false); r.copy(other, v, false) },
		func(_ *site, v, other *vault) { r.copy(v, other, true) },
		func(_ *site, v, _ *vault) { r.prune(v) },
		func(_ *site, v, _ *vault) { r.rot(v); r.prune(v) },
		r.misdate,
		r.undoTwice,
	}
}

func (r *rivalry) newName(kind string) string {
	r.names++
	return fmt.Sprint(kind, r.names)
}

func (r *rivalry) newSite(o *operator) *site {
	s := &site{operator: o.with(), name: r.newName("site"), made: map[*event]bool{}, left: map[*vault]bool{}, restored: map[string]bool{}}
	s.dir += "-" + s.name
	r.Cleanup(s.stopCluster)
	s.up(3)
	s.run("table", "create", "orders")
	return s
}

// upgradedSite has the fourth release add points to the first repository. The last gets all but one in the middle, which is rotten.
func (r *rivalry) upgradedSite() *site {
	s, v := r.newSite(r.withRelease(fourthRelease)), r.vaults[0]
	for i := range 3 {
		id := r.newName("job")
		s.run("put", "orders", "key", id)
		s.run("backup", "--repo", v.dir, "--tables", "orders", "--id", id, "--full")
		if r.noteAdded(s, v, id, s.start("job", "wait", id, "--json")).old = true; i == 1 {
			r.rot(v)
		}
	}
	s.kill()
	s.program = ""
	s.up(3)
	s.retry("upgrade", "finish")
	r.copy(v, r.vaults[2], false)
	return s
}

// undoTwice has take-overs by a copy remove two points in turn, of which the first has reached the third repository.
func (r *rivalry) undoTwice(s *site, v, other *vault) {
	third := r.vaults[slices.IndexFunc(r.vaults, func(w *vault) bool { return w != v && w != other })]
	r.copy(v, other, true)
	r.backUp(s, v, true)
	r.copy(v, third, true)
	r.copy(other, v, true)
	r.backUp(s, v, true)
	r.copy(other, v, true)
	r.copy(v, other, false)
	r.copy(third, []*vault{v, other}[r.IntN(2)], false)
}

func (r *rivalry) replace(s *site) {
	s.stopCluster()
	*s = *r.newSite(r.operator)
}

func (r *rivalry) takeSnapshot(s *site) {
	s.kill()
	r.must(os.CopyFS(s.dir+"-snapshot", os.DirFS(s.dir)))
	s.snapshot = &site{made: maps.Clone(s.made), left: maps.Clone(s.left), restored: maps.Clone(s.restored)}
	s.up(3)
}

func (r *rivalry) goBackOrTakeSnapshot(s *site) {
	if s.snapshot == nil {
		r.takeSnapshot(s)
		return
	}
	r.Logf("%s goes back to its snapshot", s.name)
	s.kill()
	r.must(os.RemoveAll(s.dir))
	r.must(os.Rename(s.dir+"-snapshot", s.dir))
	s.made, s.left, s.restored, s.snapshot = s.snapshot.made, s.snapshot.left, s.snapshot.restored, nil
	s.up(3)
}

func (v *vault) root(point string) string { return filepath.Join(v.dir, "points", point+".json") }

// points returns the events whose points the repository has, oldest first.
func (v *vault) points() []*event {
	return slices.DeleteFunc(slices.Clone(v.events), func(e *event) bool {
		_, err := os.Stat(v.root(e.point))
		return err != nil
	})
}

// newest returns the last event, whose point a copy may have been unable to bring.
func (v *vault) newest() *event {
	if len(v.events) == 0 {
		return &event{}
	}
	return v.events[len(v.events)-1]
}

// grownWithout reports whether v has grown from earlier, and neither by an event that has been rejected there, nor by
// one that is suspect for the rejection of another of its site's, of which v has not heard.
func (v *vault) grownWithout(earlier *vault, suspect func(e, rejected *event) bool) bool {
	n := len(earlier.events)
	return len(v.events) >= n && slices.Equal(v.events[:n], earlier.events) &&
		!slices.ContainsFunc(v.events[n:], func(e *event) bool {
			return slices.ContainsFunc(earlier.rejected, func(r *event) bool {
				return r == e || r.by == e.by && !slices.Contains(v.rejected, r) && suspect(e, r)
			})
		})
}

// continues reports whether v counts as a later state of earlier, given the command that has compared them. It must if the owner
// has only gone on from a point after the rejected one, and must not if a site returns that earlier has no point of.
// Between those lie failbacks and possible snapshots, which depend on elections that the model does not see.
func (v *vault) continues(earlier *vault, compared *command) bool {
	refused := compared.status() != 0 && unrelated.MatchString(compared.String())
	return v.grownWithout(earlier, func(e, r *event) bool {
		if !refused {
			return !slices.ContainsFunc(earlier.events, func(kept *event) bool { return kept.by == e.by }) || r.takeOver && e.by != earlier.newest().by
		}
		return e.by != earlier.newest().by || e.takeOver || earlier.newest().point <= r.point
	})
}

var unrelated = regexp.MustCompile(`different histories|is not a copy of`)

func (r *rivalry) open(v *vault) objstore.RetryingStore {
	store, err := objstore.Open(r.ctx, v.dir, objstore.Options{})
	r.must(err)
	r.Cleanup(func() { r.must(store.Close()) })
	return objstore.Retrying(store)
}

func (r *rivalry) isSound(v *vault, e *event) bool {
	return e.point != "" && r.start("inspect", v.dir, "--point", e.point, "--check").status() == 0
}

// lastSound returns the place among the events of the newest point that is sound, or -1.
func (r *rivalry) lastSound(v *vault) int {
	for _, e := range slices.Backward(v.points()) {
		if r.isSound(v, e) {
			return slices.Index(v.events, e)
		}
	}
	return -1
}

// runSchedules has every cluster try a backup.
func (r *rivalry) runSchedules(v *vault) {
	for _, i := range r.Perm(len(r.sites)) {
		r.backUp(r.sites[i], v, false)
	}
}

func (r *rivalry) backUp(s *site, v *vault, takeOver bool, faults ...func()) {
	owns := len(v.events) == 0 || s.made[v.newest()]
	traces := slices.Concat(v.events, v.rejected, (&vault{dir: v.dir, events: r.events}).points()) // also the points that are set aside
	former := slices.ContainsFunc(traces, func(e *event) bool { return e.by == s.name })
	inherits := s.restored[v.newest().point] && slices.Contains(v.points(), v.newest()) && !former && len(s.left) == 0
	id, full := r.newName("job"), r.IntN(4) == 0 || !r.isSound(v, v.newest())
	r.Logf("%s of %s to %s: owns %v, inherits %v, takes over %v", id, s.name, filepath.Base(v.dir), owns, inherits, takeOver)
	s.retry("put", "orders", "key", id)
	s.run("backup", "--repo", v.dir, "--tables", "orders", "--id", id, "--detach", fmt.Sprint("--full=", full), fmt.Sprint("--take-over=", takeOver))
	for _, fault := range faults {
		fault()
	}
	c := s.start("job", "wait", id, "--json")
	if e := v.newest(); e.old && e.by == s.name && !owns { // with no history, that depends on whether it has taken a repository back
		owns = c.status() == 0
	}
	if !owns && !inherits && !takeOver {
		c.exits(1).says("--take-over")
		for _, e := range v.events { // it now knows that it has been replaced
			delete(s.made, e)
		}
		if former && !v.newest().old {
			s.left[v] = true
		}
		return
	}
	delete(s.left, v)
	r.noteAdded(s, v, id, c).takeOver = takeOver
}

// noteAdded records the point of a job that must succeed.
func (r *rivalry) noteAdded(s *site, v *vault, id string, c *command) *event {
	e := &event{by: s.name, value: id, point: decodeOne[struct {
		Point string `json:"point"`
	}](c.exits(0)).Point}
	r.events, v.events, s.made[e] = append(r.events, e), append(slices.Clone(v.events), e), true
	return e
}

// misdate adds the point of a cluster whose clock is a month ahead, which is copied, and then deleted from the original.
// No program has a setting for its clock, so the test stores that point itself.
func (r *rivalry) misdate(s *site, v, other *vault) {
	author := repositorytest.Owner
	author.Cluster, author.TakeOver = backup.NewID(), true
	e := &event{by: author.Cluster, value: r.newName("misdated")}
	var err error
	e.point, err = repositorytest.AddAs(r.ctx, r.open(v), author, 30*24*time.Hour, repositorytest.Tables{"orders": {"key": e.value}})
	r.must(err)
	r.events, v.events = append(r.events, e), append(slices.Clone(v.events), e)
	r.prune(v)
	r.copy(v, other, true)
	r.must(os.Remove(v.root(e.point)))
	r.backUp(s, v, true)
	if r.copy(v, other, false); !slices.Equal(v.events, other.events) { // the first copy has ousted that site there
		r.copy(v, other, true)
	}
}

func (r *rivalry) rot(v *vault) {
	point := v.newest().point
	files, _ := filepath.Glob(filepath.Join(v.dir, "data", point[strings.LastIndex(point, "-")+1:]+"*/*/*/*/*"))
	for _, path := range files {
		r.edit(path, func(data []byte) []byte { return bytes.Repeat([]byte{1}, len(data)) })
	}
}

// disturb runs a command that changes v, and at some moment kills it or has a share go away for a while.
func (r *rivalry) disturb(unsteady, v *vault, args ...string) {
	c, share := r.start(args...), filepath.Dir(unsteady.dir)
	time.Sleep(time.Duration(r.IntN(60)) * time.Millisecond)
	if r.IntN(2) == 0 {
		_ = c.cmd.Process.Kill() // it may have ended
	} else {
		r.must(os.Rename(share, share+"-away"))
		r.must(os.MkdirAll(share, 0o700))
		time.Sleep(time.Duration(r.IntN(20)) * time.Millisecond)
		r.eventually(func() error { return errors.Join(os.RemoveAll(share), os.Rename(share+"-away", share)) })
	}
	<-c.done
	// The command has gone for good, so an operator may release its holds.
	for _, kind := range []string{"copy", "commit", "prune"} {
		holds, _ := filepath.Glob(filepath.Join(v.dir, "holds", kind+"-*"))
		for _, path := range holds {
			r.must(os.Remove(path))
		}
	}
}

func (r *rivalry) prune(v *vault) {
	sound, args := r.lastSound(v), []string{"backups", "prune", v.dir, "--keep-last", fmt.Sprint(1 + r.IntN(2))}
	had := v.points()
	r.disturb(v, v, args...)
	c := r.start(args...)
	if c.status(); r.lastSound(v) != sound {
		r.Fatalf("a prune has removed the last sound point: %v", c)
	}
	for _, e := range had {
		e.pruned = e.pruned || !slices.Contains(v.points(), e)
	}
}

func (r *rivalry) copy(from, to *vault, takeOver bool) {
	r.Logf("copy from %s, taking over %v", filepath.Base(from.dir), takeOver)
	former := *to
	sound, args := r.lastSound(&former), []string{"backups", "copy", from.dir, to.dir, fmt.Sprint("--take-over=", takeOver)}
	r.disturb([]*vault{from, to}[r.IntN(2)], to, args...)
	c := r.start(args...)
	if c.status(); r.lastSound(&former) < sound {
		r.Fatalf("a copy has harmed the last sound point: %v", c)
	}
	switch {
	case to.continues(from, c) && !takeOver:
	case from.continues(to, c) || takeOver:
		to.events = from.events
	default:
		c.exits(1).says("different histories", "--take-over")
		return
	}
	to.rejected = slices.DeleteFunc(slices.Clone(r.events), func(e *event) bool {
		return slices.Contains(to.events, e) || !slices.Contains(slices.Concat(from.rejected, former.rejected, former.events), e)
	})
	if r.checkTimes(to); c.status() != 0 {
		c.says("not sound")
	}
	if e := from.newest(); from.continues(to, c) && r.isSound(from, e) && !r.isSound(to, e) {
		r.Fatalf("the copy lacks the newest point: %v", c)
	}
}

// checkTimes checks that the time of a point that a copy has failed to bring chooses no other.
func (r *rivalry) checkTimes(v *vault) {
	for _, e := range v.events {
		if at := repository.TimeOf(e.point); !e.pruned && !slices.Contains(v.points(), e) && at.Before(time.Now()) {
			r.fail("inspect", v.dir, "--as-of", at.Format(time.RFC3339Nano)).says("no such recovery point")
		}
	}
}

var clearRefusal = regexp.MustCompile(`tables failed|--point`)

// restoreNewest fails the test unless a restore that names no point gives the value of the event, or is refused because that is damaged.
func (r *rivalry) restoreNewest(o *operator, want *event, sound bool, args ...string) {
	id := r.newName("restored")
	prefix := id + "/"
	c := o.start(append([]string{"restore", "--prefix", prefix, "--id", id}, args...)...)
	if sound || c.status() == 0 {
		c.exits(0)
		o.run("get", prefix+"orders", "key").prints(want.value + "\n")
	} else if o.start("job", "cancel", id).status(); !clearRefusal.MatchString(c.String()) {
		r.Fatalf("the refusal is not clear: %v", c)
	}
}

func (r *rivalry) restoreOn(s *site, v *vault) {
	if e := v.newest(); r.isSound(v, e) {
		r.restoreNewest(s.operator, e, true, v.dir)
		s.restored[e.point] = true
	}
}

func (r *rivalry) checkRestores() {
	for _, v := range r.vaults {
		r.restoreNewest(r.operator, v.newest(), r.isSound(v, v.newest()), v.dir)
	}
	order := r.Perm(len(r.vaults))
	behind, ahead := r.vaults[order[0]], r.vaults[order[1]]
	if len(behind.events) >= len(ahead.events) {
		behind, ahead = ahead, behind
	}
	id := r.newName("mirrored")
	mirrored := r.start("restore", behind.dir, "--mirror", ahead.dir, "--prefix", id+"/", "--id", id, "--detach")
	if mirrored.status() == 0 {
		r.start("job", "cancel", id).status() // it may have succeeded
	}
	if !ahead.continues(behind, mirrored) {
		mirrored.exits(1).says("--point")
	} else if e := ahead.newest(); slices.Contains(ahead.points(), e) || mirrored.status() == 0 {
		mirrored.exits(0).says(e.point)
	}
}
