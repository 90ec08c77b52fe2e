package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// A suspected node's test may take baseStoreTestTimeout, plus storeTestTimeoutRatio times as long as a reference
	// node's took. A reference node is one whose path is not known to be broken.
	baseStoreTestTimeout  = 3 * time.Second
	storeTestTimeoutRatio = 3
	// referenceNodeTimeout bounds a reference node's test.
	referenceNodeTimeout = 24 * time.Second
	// After maxReferenceNodes have failed too, the store itself is taken to be at fault.
	maxReferenceNodes = 2
	// largeTrialRest is the time between two rounds of trials that are as large as a file.
	largeTrialRest = 10 * time.Second
	// neededStoresEvery is how often every node tries the stores of the running jobs, which may not be using them.
	neededStoresEvery = time.Minute
	// storePathRetention ends the tests of a path that no job has needed for that long.
	storePathRetention = time.Hour
	// requirementLinger is how long leads stay away from a node after the last comparison, since another often follows.
	requirementLinger = time.Minute
	// pointTestVersion is the first cluster version in which every node's timed test looks for the root of a recovery point.
	pointTestVersion = 7
)

// storePaths holds the paths from nodes to stores that a job suspects of being broken. A job soon stops using such a
// path, so the leader tests it until it works, and `status` names it meanwhile. Each
// node keeps a copy of its own entries, so they outlast a change of leader or a restart of the node. It is safe for
// concurrent use.
type storePaths struct {
	mu    sync.Mutex
	byURL map[string]*suspectedStore
	// required has, by URL, the stores that shards' leaders must be able to read.
	required map[string]*requirement
}

type requirement struct {
	users    int
	released time.Time
}

// A backupRoot says what a test of a path is to read. It is zero for a backup that is being written.
type backupRoot struct {
	digest []byte
	point  string // empty outside a repository
}

type suspectedStore struct {
	root   backupRoot
	needed time.Time
	// causes has each suspected node, with why it last failed a test that a reference node passed, or "".
	causes map[string]string
	// refused has, for some of them, the size of an upload that kept failing.
	refused map[string]int64
	// largeDue is when trials of that size may next be sent. Only the running round uses it.
	largeDue time.Time
	// down says that the reference nodes failed the last round, so no path is blamed for now.
	down    bool
	testing bool
}

// suspect notes that a node may be unable to reach a store.
func (p *storePaths) suspect(node, url string, root backupRoot) {
	p.add(node, &pb.SuspectedStore{Url: url, Digest: root.digest, Point: root.point}, time.Now())
}

// inherit takes over the entries that a node has kept from its last session.
func (p *storePaths) inherit(node string, kept []*pb.SuspectedStore) {
	for _, entry := range kept {
		p.add(node, entry, time.UnixMilli(min(entry.NeededUnixMs, time.Now().UnixMilli())))
	}
}

func (p *storePaths) add(node string, entry *pb.SuspectedStore, needed time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.byURL[entry.Url]
	if s == nil {
		if p.byURL == nil {
			p.byURL = map[string]*suspectedStore{}
		}
		s = &suspectedStore{causes: map[string]string{}, refused: map[string]int64{}}
		p.byURL[entry.Url] = s
	}
	if !needed.Before(s.needed) {
		s.root, s.needed = backupRoot{entry.Digest, entry.Point}, needed
	}
	if _, known := s.causes[node]; !known {
		s.causes[node], s.refused[node] = entry.Cause, 0
	}
	s.refused[node] = max(s.refused[node], entry.UploadBytes)
}

// of returns the entries that a node is to keep.
func (p *storePaths) of(node string) (entries []*pb.SuspectedStore) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for url, s := range p.byURL {
		if cause, suspected := s.causes[node]; suspected {
			entries = append(entries, &pb.SuspectedStore{
				Url: url, Digest: s.root.digest, Point: s.root.point, NeededUnixMs: s.needed.UnixMilli(), Cause: cause, UploadBytes: s.refused[node],
			})
		}
	}
	return entries
}

// broken returns why each node failed its last test of a store that works.
func (p *storePaths) broken() map[string]string {
	p.mu.Lock()
	defer p.mu.Unlock()
	causes := map[string]string{}
	for _, url := range slices.Sorted(maps.Keys(p.byURL)) {
		maps.Insert(causes, p.byURL[url].broken)
	}
	return causes
}

// brokenTo returns the nodes that failed their last test of any of some stores that work.
func (p *storePaths) brokenTo(urls []string) (nodes []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, url := range urls {
		if s := p.byURL[url]; s != nil {
			for node := range s.broken {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// requireOfLeaders adds some stores to those that requiredURLs returns, until a while after release is called.
func (p *storePaths) requireOfLeaders(urls []string) (release func()) {
	count := func(change int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.required == nil {
			p.required = map[string]*requirement{}
		}
		for _, url := range urls {
			if p.required[url] == nil {
				p.required[url] = new(requirement)
			}
			p.required[url].users += change
			p.required[url].released = time.Now()
		}
	}
	count(1)
	return func() { count(-1) }
}

// requiredURLs returns the stores that shards' leaders must be able to read, and forgets those that they no longer must.
func (p *storePaths) requiredURLs() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.required, func(_ string, r *requirement) bool { return r.users == 0 && time.Since(r.released) > requirementLinger })
	return slices.Collect(maps.Keys(p.required))
}

func (s *suspectedStore) broken(yield func(node, cause string) bool) {
	for node, cause := range s.causes {
		if cause != "" && !s.down && !yield(node, cause) {
			return
		}
	}
}

// A storeRound is the outcome of one round of tests. It is zero if too few nodes were there to tell anything.
type storeRound struct {
	down    bool              // maxReferenceNodes failed
	results map[string]string // why each suspect that answered failed, or "" if it passed
}

// record takes in a round. A path that was found broken stays suspected until it passes.
func (s *suspectedStore) record(round storeRound) {
	if round.down {
		s.down = true
		maps.DeleteFunc(s.causes, func(_, cause string) bool { return cause == "" })
	}
	for node, cause := range round.results {
		s.down = false
		if s.causes[node] = cause; cause == "" {
			delete(s.causes, node)
		}
	}
}

// test runs one round. A suspect that passes with a small upload, but has had larger ones refused, must also pass
// with that size, unless the reference nodes cannot either.
func (s *suspectedStore) test(suspects map[string]string, refused map[string]int64, try func(suspects map[string]string, size int64) storeRound) storeRound {
	round, doubtful, size := try(suspects, 0), map[string]string{}, int64(0)
	for node, cause := range round.results {
		if cause == "" && refused[node] > 0 {
			doubtful[node], size = suspects[node], max(size, refused[node])
			delete(round.results, node)
		}
	}
	if size == 0 || time.Now().Before(s.largeDue) {
		return round
	}
	large := try(doubtful, size)
	s.largeDue = time.Now().Add(largeTrialRest)
	for node := range doubtful {
		if cause, answered := large.results[node]; answered || large.down {
			round.results[node] = cause
		}
	}
	return round
}

// namingPath has the leader's own failures to reach a store name it, since only nodes' paths are tested.
func (c *coordinator) namingPath(ctx context.Context) context.Context {
	return objstore.WithAdvice(ctx, fmt.Sprintf("check that the store is running and reachable from %[1]s, the leading coordinator; "+
		"if only %[1]s is cut off, stop it until another leads", c.Name))
}

// watchStorePaths tests the suspected paths over and over, one round at a time for each store.
func (l *leader) watchStorePaths() {
	for tried := time.Now(); parallel.Sleep(l.ctx, watchNetworkEvery); {
		if time.Since(tried) >= neededStoresEvery {
			tried = time.Now()
			l.tryNeededStores()
		}
		l.suspectReportedPaths()
		l.testSuspectedPaths()
		l.noteCutFromStore()
	}
}

// noteCutFromStore tells the view which nodes cannot read a store that leaders must.
func (l *leader) noteCutFromStore() {
	cut := map[string]bool{}
	for _, node := range l.storePaths.brokenTo(l.storePaths.requiredURLs()) {
		cut[node] = true
	}
	var same bool
	l.read(func() { same = maps.Equal(cut, l.view.CutFromStore) })
	if !same {
		l.change(func() { l.view.CutFromStore = cut })
	}
}

// testSuspectedPaths begins a round of tests for each store that needs one, and forgets the others.
func (l *leader) testSuspectedPaths() {
	p := &l.storePaths
	p.mu.Lock()
	defer p.mu.Unlock()
	for url, s := range p.byURL {
		if s.testing {
			continue
		}
		if len(s.causes) == 0 || time.Since(s.needed) > storePathRetention {
			delete(p.byURL, url)
			continue
		}
		s.testing = true
		root, suspects, refused := s.root, maps.Clone(s.causes), maps.Clone(s.refused)
		l.spawn(func() {
			round := s.test(suspects, refused, func(suspects map[string]string, size int64) storeRound {
				return l.testStorePaths(url, root, suspects, size)
			})
			p.mu.Lock()
			defer p.mu.Unlock()
			maps.DeleteFunc(round.results, func(node, _ string) bool { return s.refused[node] > refused[node] })
			s.record(round)
			s.testing = false
		})
	}
}

// tryNeededStores has every node try the stores of the running jobs, and does not wait.
func (l *leader) tryNeededStores() {
	roots := map[string]backupRoot{}
	l.read(func() {
		for _, job := range slices.Concat(l.view.Running(), l.view.RunningStandbys()) {
			if job.Digest != nil { // a standby has none before its first point
				roots[job.URLs()[0]] = backupRoot{job.Digest, job.Point}
			}
		}
		for _, job := range l.view.RunningBackups() {
			roots[job.Backup.Request.Url] = backupRoot{}
		}
	})
	for url, root := range roots {
		l.tryStorePaths(url, root)
	}
}

// suspectReportedPaths takes note of the nodes that say that they cannot read a restore's store.
func (l *leader) suspectReportedPaths() {
	defer l.rlock()()
	for _, job := range l.view.Running() {
		for node := range l.sessions {
			if l.view.Status(node).Jobs[job.Number].GetStoreError() != "" {
				l.storePaths.suspect(node, job.URLs()[0], backupRoot{job.Digest, job.Point})
			}
		}
	}
}

// pathTest returns the order for a test of a node's path to a store.
func (l *leader) pathTest(url string, root backupRoot, timeout time.Duration) *pb.Probe {
	order := &pb.Probe{Url: url, Digest: root.digest, Point: root.point}
	if root.point == "" || l.versions.InUse() >= pointTestVersion {
		order.TimeoutMs = timeout.Milliseconds()
	}
	return order
}

// testStorePaths tests the live suspects, once a reference node has shown that the store works and how fast.
// suspects is as suspectedStore.causes.
func (l *leader) testStorePaths(url string, root backupRoot, suspects map[string]string, uploadBytes int64) storeRound {
	// try returns the result of each node that kept its session for long enough to give one.
	try := func(timeout time.Duration, nodes ...string) map[string]string {
		order := l.pathTest(url, root, timeout)
		order.UploadBytes = uploadBytes
		p := newSurvey(order, func(node string) bool { return slices.Contains(nodes, node) })
		_, _ = l.runSurvey(l.ctx, p) // its error only sums up the answers
		results := map[string]string{}
		for node := range p.answered {
			results[node] = p.errors[node]
		}
		return results
	}
	var live []string
	l.read(func() { live = slices.Collect(maps.Keys(l.sessions)) })
	rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	var trusted, unproven, liveSuspects []string
	for _, node := range live {
		cause, suspected := suspects[node]
		if !suspected {
			trusted = append(trusted, node)
			continue
		}
		if liveSuspects = append(liveSuspects, node); cause == "" {
			unproven = append(unproven, node)
		}
	}
	if len(liveSuspects) == 0 {
		return storeRound{}
	}
	failures := 0
	for _, reference := range slices.Concat(trusted, unproven) {
		began := time.Now()
		cause, answered := try(referenceNodeTimeout, reference)[reference]
		if !answered {
			break
		}
		if cause == "" {
			return storeRound{results: try(baseStoreTestTimeout+storeTestTimeoutRatio*time.Since(began)+l.slack(), liveSuspects...)}
		}
		if failures++; failures == maxReferenceNodes {
			return storeRound{down: true}
		}
	}
	return storeRound{}
}
