package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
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
	owns     map[*vault]*event // the take-overs and first points whose right it has
	snapshot bool              // of its disks
}

// An event is the addition of a point.
type event struct {
	point, value string
	cluster      string
	claim        *event // the first of its owner's tenure
}

// A vault is a repository. Its events are its whole past, which no prune shortens.
type vault struct {
	dir    string
	events []*event
	copied bool // its history has come from a copy
	// rejected has the events that take-overs have removed, here or in a repository that was then copied here.
	rejected []*event
}

// A rivalry runs random commands of several clusters on three repositories, beside a naive model that has one right outcome for each.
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
	s := &site{operator: o.with(), name: r.newName("site"), owns: map[*vault]*event{}}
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
		if r.noteAdded(s, v, id, s.start("job", "wait", id, "--json")); i == 1 {
			r.rot(v)
		}
	}
	s.kill()
	s.program = ""
	s.up(3)
	s.retry("upgrade", "finish")
	r.backUp(s, v, false)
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
	s.snapshot = true
	s.up(3)
}

func (r *rivalry) goBackOrTakeSnapshot(s *site) {
	if !s.snapshot {
		r.takeSnapshot(s)
		return
	}
	r.Logf("%s goes back to its snapshot", s.name)
	s.kill()
	r.must(os.RemoveAll(s.dir))
	r.must(os.Rename(s.dir+"-snapshot", s.dir))
	s.owns, s.snapshot = map[*vault]*event{}, false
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

// continues reports whether v has grown from earlier, by no event that has been rejected there.
func (v *vault) continues(earlier *vault) bool {
	n := len(earlier.events)
	return len(v.events) >= n && slices.Equal(v.events[:n], earlier.events) &&
		!slices.ContainsFunc(v.events[n:], func(e *event) bool { return slices.Contains(earlier.rejected, e) })
}

// bringsBack reports whether v, which continues earlier, has a new claim by a cluster of which that has rejected an event.
func (v *vault) bringsBack(earlier *vault) bool {
	return slices.ContainsFunc(v.events[len(earlier.events):], func(e *event) bool {
		return e.claim == e && slices.ContainsFunc(earlier.rejected, func(r *event) bool { return r.cluster == e.cluster })
	})
}

func (s *site) isOwner(v *vault) bool {
	return !v.copied && len(v.events) > 0 && s.owns[v] == v.newest().claim
}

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
	allowed := takeOver || len(v.events) == 0 || s.isOwner(v)
	id, full := r.newName("job"), r.IntN(4) == 0 || !r.isSound(v, v.newest())
	r.Logf("%s of %s to %s: allowed %v, takes over %v", id, s.name, filepath.Base(v.dir), allowed, takeOver)
	s.retry("put", "orders", "key", id)
	s.run("backup", "--repo", v.dir, "--tables", "orders", "--id", id, "--detach", fmt.Sprint("--full=", full), fmt.Sprint("--take-over=", takeOver))
	for _, fault := range faults {
		fault()
	}
	if c := s.start("job", "wait", id, "--json"); allowed {
		r.noteAdded(s, v, id, c)
	} else {
		c.exits(1).says("--take-over")
	}
}

// noteAdded records the point of a job that must succeed.
func (r *rivalry) noteAdded(s *site, v *vault, id string, c *command) {
	e := &event{value: id, point: decodeOne[struct {
		Point string `json:"point"`
	}](c.exits(0)).Point}
	if !s.isOwner(v) {
		s.owns[v] = e
	}
	e.claim, e.cluster = s.owns[v], s.name
	r.events, v.events, v.copied = append(r.events, e), append(slices.Clone(v.events), e), false
}

// misdate adds the point of a cluster whose clock is a month ahead, which is copied, and then deleted from the original.
// No program has a setting for its clock, so the test stores that point itself.
func (r *rivalry) misdate(s *site, v, other *vault) {
	author := repositorytest.Owner
	author.Cluster = backup.NewID()
	r.must(repository.Create(r.ctx, r.open(v), nil))
	r.must(author.TakeOver(r.ctx, r.open(v), nil, ""))
	e := &event{value: r.newName("misdated")}
	e.claim, e.cluster, v.copied = e, author.Cluster, false
	var err error
	e.point, err = repositorytest.AddAs(r.ctx, r.open(v), author, 30*24*time.Hour, repositorytest.Tables{"orders": {"key": e.value}})
	r.must(err)
	r.events, v.events = append(r.events, e), append(slices.Clone(v.events), e)
	r.prune(v)
	r.copy(v, other, true)
	r.must(os.Remove(v.root(e.point)))
	r.backUp(s, v, true)
	r.copy(v, other, v.bringsBack(other))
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
	lastOf := map[*event]*event{}
	for _, e := range v.points() {
		lastOf[e.claim] = e
	}
	r.disturb(v, v, args...)
	c := r.start(args...)
	if c.status(); r.lastSound(v) != sound {
		r.Fatalf("a prune has removed the last sound point: %v", c)
	}
	for _, e := range lastOf {
		if !slices.Contains(v.points(), e) {
			r.Fatalf("a prune has removed an owner's last point, %s: %v", e.point, c)
		}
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
	case to.continues(from) && (!takeOver || from.continues(to)):
	case takeOver || from.continues(to) && !from.bringsBack(to) && (to.copied || len(to.events) == 0 || from.newest().claim == to.newest().claim):
		to.events, to.copied = from.events, true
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
	if e := from.newest(); from.continues(to) && r.isSound(from, e) && !r.isSound(to, e) {
		r.Fatalf("the copy lacks the newest point: %v", c)
	}
}

// checkTimes checks that the time of a point that is missing chooses no other.
func (r *rivalry) checkTimes(v *vault) {
	for _, e := range v.events {
		if at := repository.TimeOf(e.point); !slices.Contains(v.points(), e) && at.Before(time.Now()) {
			r.fail("inspect", v.dir, "--as-of", at.Format(time.RFC3339Nano)).says("--point")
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
	if !ahead.continues(behind) {
		mirrored.exits(1).says("--point")
	} else if e := ahead.newest(); slices.Contains(ahead.points(), e) || mirrored.status() == 0 {
		mirrored.exits(0).says(e.point)
	}
}
