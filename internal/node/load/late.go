package load

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// A late replica is one that its shard's seal does not wait for. It is loaded like any other, but after them, and
// usually while its group runs. The Loader gives it up, and the group sends it a snapshot instead, if the backup cannot
// supply it or the store is the limit. One whose group has no data to send is never given up.

const (
	// snapshotsAhead is how many of a job's late replicas may wait for snapshots at once. The store may have recovered
	// by the time that the others are due.
	snapshotsAhead = 16
	// Only snapshotsBeside of them do so beside a first pass that gets on, since they take from its link, or until the
	// trouble has lasted for giveUpAllAfter. Giving up is never undone, and most trouble is over sooner.
	snapshotsBeside = 2
	giveUpAllAfter  = 15 * time.Second
	// giveUpAfter is how long a late replica waits while the backup gives its job nothing on this node, or for a file that the store keeps failing.
	giveUpAfter = 5 * time.Second
	// flawRest is how long one that has no other source waits before it reads a damaged file again.
	flawRest = 20 * time.Second
)

// Late is how a late replica of a sealed shard stands.
type Late struct {
	Fetched int64
	// Loaded says that Take would succeed, and GivenUp that the replica needs a snapshot.
	Loaded, GivenUp bool
	// Flaw is the damage in the backup that keeps it from loading, if its shard has had no other data.
	Flaw string
}

// WantLate is Want for a late replica of a sealed shard. Repeating it causes no report.
func (l *Loader) WantLate(shard *pb.Shard, id uint64) Late {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[shard.Id]; r == nil || r.shard != shard || r.id != id {
		l.want(shard, id)
	}
	r := l.replicas[shard.Id]
	return Late{Fetched: r.reported, Flaw: r.flaw, Loaded: r.loaded(), GivenUp: r.awaitsSnapshot() && !r.loaded()}
}

// Hurry says that a late replica's log has grown long. It is then loaded before the rest of both passes, like one that
// the coordinator needs soon.
func (l *Loader) Hurry(shard uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[shard]; r != nil && r.sealed() && !r.hurried {
		l.unlistLate(r)
		r.hurried, r.job.unsorted = true, true
		l.listLate(r)
		l.poke()
	}
}

// Demand says that a client has asked for a key that the node does not hold. If that is because the key's shard waits for
// a late replica here, this replica goes before the others that are waited for.
func (l *Loader) Demand(key []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, late := range l.late {
		for _, r := range late {
			if r.urgency() != pb.Urgency_URGENCY_NOW {
				break
			}
			if !r.demanded && r.shard.Span().Contains(key) {
				l.unlistLate(r)
				r.demanded, r.job.unsorted = true, true
				l.listLate(r)
				l.poke()
				return
			}
		}
	}
}

// YieldToSnapshot has second passes send one request at a time until done is called. A snapshot has one connection, and
// would get little of a link beside many. Yet a table may wait for it, or a shard that is short of a vote.
// It returns the body to read. Its bytes are reported, unless it fills a late replica, which is progress already.
func (l *Loader) YieldToSnapshot(body io.Reader, late bool) (_ io.Reader, done func()) {
	if l.locked(func() { l.snapshots++ }); !late {
		body = new(watch).reader(body, &l.repairBytes)
	}
	return body, func() { l.locked(func() { l.snapshots--; l.poke() }) }
}

func (r *replica) sealed() bool { return r.shard.GetState() == pb.Shard_SEALED }

func (r *replica) urgency() pb.Urgency {
	urgency := r.shard.Member(r.id).GetUrgency()
	if r.hurried {
		return max(urgency, pb.Urgency_URGENCY_SOON)
	}
	return urgency
}

func (r *replica) awaitsSnapshot() bool { return r.givenUp && r.urgency() != pb.Urgency_URGENCY_NOW }

// sparesBackup reports whether a replica has asked for a snapshot, or will when its turn comes.
func (r *replica) sparesBackup() bool {
	return (r.givenUp || r.job.order.GetCancelled()) && r.urgency() != pb.Urgency_URGENCY_NOW
}

// leftToSnapshot reports whether a download sends the store no request, since its replica will ask for a snapshot in its turn.
func (d *download) leftToSnapshot() bool {
	r := d.replica
	return r.sealed() && r.job.shares() && r.job.sparesStore() && !r.leads() && r.urgency() != pb.Urgency_URGENCY_NOW &&
		d.requests == 0 && (!d.wants() || !d.resumes())
}

// listLate adds a replica to the late ones, if it is one.
func (l *Loader) listLate(r *replica) {
	if r.sealed() {
		l.late[r.shard.Job] = insert(l.late[r.shard.Job], r, compareReplicas)
	}
}

// unlistLate undoes listLate. It must come before any change to the replica's order.
func (l *Loader) unlistLate(r *replica) {
	if !r.sealed() {
		return
	}
	job := r.shard.Job
	if i, found := slices.BinarySearchFunc(l.late[job], r, compareReplicas); found {
		if l.late[job] = slices.Delete(l.late[job], i, i+1); len(l.late[job]) == 0 {
			delete(l.late, job)
		}
	}
}

// reviewLate gives up those of each job's next late replicas that the backup does not supply.
func (l *Loader) reviewLate(now time.Time) {
	for _, j := range l.jobs {
		if len(j.queue) == 0 || len(l.late[j.id]) == 0 {
			j.supply = supply{} // time without work is no trouble
		}
	}
	for _, late := range l.late {
		j := late[0].job
		l.noteSupply(j, now)
		for place, r := range j.nextLate(late, now) {
			if r.loaded() || r.awaitsSnapshot() || r.givenUp && r.damage == nil || now.Sub(r.flawed) < flawRest || !r.unsupplied(place, now) {
				continue
			}
			if r.givenUp, r.damage = true, nil; r.awaitsSnapshot() {
				l.Log.Debug("a late replica will get its data from a peer", "shard", r.shardID)
				r.interrupt()
			}
			l.reconcile(r)
			l.report(r)
		}
		l.pokeAt(now, now.Add(troubleAfter/2))
	}
}

// supply is how the backup has lately served a job that has late replicas on this node.
type supply struct {
	bytes int64 // received so far
	// moved is when the job last got on, or was held up only by this node. Since short, it has not got on, has been cut off
	// from the store, or has spared it.
	moved, short time.Time
}

func (l *Loader) noteSupply(j *job, now time.Time) {
	s, bytes := &j.supply, j.storeBytes.Load()+j.peerBytes.Load()
	// Downloads that the store has not failed wait for the disk, the processor, a rate limit or their turn.
	// Those that are left to snapshots wait for none of these.
	reads := slices.ContainsFunc(j.fetching, func(d *download) bool { return !d.leftToSnapshot() })
	heldHere := l.behind.shards > 0 || reads && j.failures.all.count == 0 && j.cutOff(now) == nil
	if bytes != s.bytes || heldHere || s.moved.IsZero() {
		s.moved, s.bytes = now, bytes
	}
	switch {
	case j.cutOff(now) != nil: // which may have begun long before the node had a late replica
		lasted := max(j.silence, now.Sub(cmp.Or(j.failures.errors.since, now)))
		s.short = cmp.Or(s.short, now.Add(-lasted))
	case now.Sub(s.moved) > troubleAfter:
		s.short = cmp.Or(s.short, s.moved)
	case j.sparesStore():
		s.short = cmp.Or(s.short, now)
	default:
		s.short = time.Time{}
	}
}

// failed reports whether the backup has supplied a job so badly, and for so long, that the late replica at a place should give up.
func (j *job) failed(place int, now time.Time) bool {
	if j.supply.short.IsZero() {
		return false
	}
	lasted := now.Sub(j.supply.short)
	if place < snapshotsBeside {
		return lasted > giveUpAfter || j.sparesStore()
	}
	getsOn := j.cutOff(now) == nil && now.Sub(j.supply.moved) <= giveUpAfter
	lasting := lasted > giveUpAllAfter || j.sparesStore() && j.throttle.Rate() == 0 // the leader has taken its time already
	return lasting && (!getsOn || j.ending())
}

// A window is the front of a job's late replicas: those that may ask for snapshots.
type window struct {
	extra  int       // places beyond snapshotsAhead
	filled int64     // the bytes of snapshots that have arrived
	moved  time.Time // when it last got on, or grew
}

// nextLate returns those of a job's late replicas that are in its window. A window that holds only replicas that nothing
// fills doubles, so that they hold up no others, whatever they wait for.
func (j *job) nextLate(late []*replica, now time.Time) []*replica {
	w := &j.window
	next := late[:min(len(late), snapshotsAhead+w.extra)]
	hopeful := func(r *replica) bool { return !r.givenUp }
	loads := j.sparesStore() && now.Sub(j.supply.moved) <= giveUpAfter // it gave replicas up only to end sooner
	if filled := j.fillBytes.Load(); filled != w.filled || loads || len(next) == len(late) || slices.ContainsFunc(next, hopeful) {
		w.filled, w.moved = filled, now
	} else if now.Sub(w.moved) > giveUpAfter {
		w.extra, w.moved = w.extra+len(next), now
	}
	return next
}

// unsupplied reports whether the late replica at a place among its job's should not wait for the backup.
func (r *replica) unsupplied(place int, now time.Time) bool {
	j := r.job
	if !r.ordered() {
		return j.order == nil || r.urgency() != pb.Urgency_URGENCY_LATER
	}
	if r.download != nil {
		for _, stuck := range r.download.stuck {
			if stuck.latest.Sub(stuck.since) > giveUpAfter { // one failure, and then a long wait for its turn, shows nothing
				return true
			}
		}
	}
	// A shard that is short of a copy waits neither for its turn, nor because the job was told to read the store.
	needed := r.urgency() == pb.Urgency_URGENCY_SOON && j.crawl.lasts()
	return needed || j.order.Cancelled || r.damage != nil || r.failures.lasts(now) || j.failed(place, now)
}

// lateTrouble names the damage that keeps one of a job's shards from having any data, or is empty.
func (l *Loader) lateTrouble(job uint64) string {
	for _, r := range l.late[job] {
		if r.flaw != "" && !r.loaded() {
			return fmt.Sprintf("shard %d needs the backup, in which %s; put the right file back", r.shardID, r.flaw)
		}
	}
	return ""
}

// choosePasses has a job that shares downloads load its late replicas together with their shards' others. The store is
// the limit then, and copies from peers take nothing from it, so a second pass would only end later.
func (l *Loader) choosePasses(j *job) {
	// With one copy in the first pass, a trial of sharing would otherwise find nothing to copy.
	// The choice reorders the queue, so it must not depend on the queue's order.
	if !j.runs() || j.onePass == (j.storeLimits() || j.oneCopy && j.shares()) {
		return
	}
	j.onePass, j.unsorted = !j.onePass, true
	for _, r := range j.queue {
		if !r.sealed() && r.shard.Member(r.id).GetLate() {
			l.report(r)
		}
	}
}
