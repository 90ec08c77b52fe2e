package health

import (
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// Flow is a job's loading, kept as running totals so that status needs no scan.
type Flow struct {
	Loading        int   // shards
	Late           int   // replicas of sealed shards
	Fetched        int64 // bytes, over all the replicas of the loading shards, less those that the late replicas lack
	Left           int64 // bytes that all those replicas still need
	SecondPassLeft int64 // those of them that no table waits for
	StoreLeft      int64 // those of them that live nodes will read from the store, not from peers
	RescueLeft     int64 // those of them that live nodes load for shards with no other data
	FilesLeft      int64 // Left in files, of which one may count in part

	Traffic *api.Traffic
	// When the store is last known to have throttled a node, and when a node last had to repeat a request.
	Throttled, Retried time.Time
	// Sealed is when a shard last finished loading, or else when this leader learnt of the job.
	Sealed time.Time

	bytes, files schedule.Meter // over all replicas
	measured     time.Time      // when they were last fed
	limit        int64          // the job's rate limit then
	jobs         int            // how many were running then
	jobsChanged  time.Time      // when that last changed
	lateLeft     int64          // the part of Left that is in sealed shards
	first        first
	sharing      sharing
	crawlers     crawlers

	steps     schedule.Meter // of the leader: see stepsOf
	stepsDone int64

	findings map[uint64]*Findings // by shard
}

// Rate returns the bytes a second that the job's replicas have loaded over the last span, and false if that is not known.
func (f Flow) Rate(span time.Duration) (float64, bool) { return f.bytes.Rate(span) }

// TypicalRates returns the bytes and the files a second, as by schedule.Meter.Typical. They are zero if not known.
func (f Flow) TypicalRates(span time.Duration) (bytes, files float64) {
	bytes, _ = f.bytes.Typical(span)
	files, _ = f.files.Typical(span)
	return bytes, files
}

// MeasuredAlike returns for how long the job has been measured under its present rate limit, and beside as many other jobs as now.
func (f Flow) MeasuredAlike() time.Duration {
	return min(f.bytes.Measured(), f.measured.Sub(f.jobsChanged))
}

// measure adds one node's progress. Rates from before a pause or a new limit predict nothing, so they are forgotten.
func (f *Flow) measure(now time.Time, bytes, files int64, running bool, limit int64, jobs int) {
	if jobs != f.jobs {
		f.jobs, f.jobsChanged = jobs, now
	}
	if running && limit == f.limit && !f.measured.IsZero() {
		f.bytes.Add(now.Sub(f.measured), bytes)
		f.files.Add(now.Sub(f.measured), files)
	} else {
		f.bytes, f.files = schedule.Meter{}, schedule.Meter{}
	}
	f.measured, f.limit = now, limit
}

// Flow returns a job's totals.
func (v *View) Flow(job uint64) Flow {
	if f := v.jobs[job]; f != nil {
		return *f
	}
	return Flow{Traffic: &api.Traffic{}, Sealed: v.Now}
}

func (v *View) flow(job uint64) *Flow {
	if v.jobs[job] == nil {
		v.ForgetJobs() // which nothing else does in a Standby
		v.jobs[job] = new(v.Flow(job))
	}
	return v.jobs[job]
}

// Left returns the bytes that a loading replica still needs: at least one, until it is loaded.
func (v *View) Left(s *pb.Shard, r *pb.Replica) int64 {
	report := v.lastReport(s, r)
	if report.GetState() == pb.ReplicaReport_LOADED || s.State == pb.Shard_SEALED && !r.Late {
		return 0
	}
	return max(1, s.StoredBytes-report.GetFetched())
}

// A loadPart is what one replica adds to the totals of its job and its node. It is zero unless its shard loads.
type loadPart struct {
	node                 *Status
	job                  uint64
	task                 schedule.Task
	left, files, fetched int64
	// first says that a table which is wanted first waits for it, and secondPass that no table does.
	first, secondPass bool
	sealed, reported  bool
	rescues           bool // its shard has no other data
	leaving           bool // it is in no queue, since no other node can take its work
	awaitsSender      bool // see AwaitedLeft
}

// loads reports whether s, which may be nil, is loading or has late replicas.
func loads(s *pb.Shard) bool {
	return s != nil && (s.State == pb.Shard_LOADING || s.State == pb.Shard_SEALED && s.HasLate())
}

// loadParts returns the parts of the replicas of s, which may be nil.
func (v *View) loadParts(s *pb.Shard) (parts [catalog.Copies + 1]loadPart) {
	if loads(s) {
		for i, r := range s.Replicas {
			parts[i] = v.loadPart(s, r)
		}
		parts[catalog.Copies] = v.rescuerPart(s)
	}
	return parts
}

// rescuerPart returns the part of a leaving replica that must load all the same, because s has no other data.
func (v *View) rescuerPart(s *pb.Shard) (part loadPart) {
	for _, r := range s.GetLeaving() {
		if r.Late && r.Urgency == pb.Urgency_URGENCY_NOW && loads(s) {
			part = v.loadPart(s, r)
			part.leaving, part.fetched = true, 0
		}
	}
	return part
}

// loadPartOn returns the part of a node's replica of s.
func (v *View) loadPartOn(s *pb.Shard, node string) loadPart {
	for _, r := range s.GetReplicas() {
		if r.Node == node && loads(s) {
			return v.loadPart(s, r)
		}
	}
	if part := v.rescuerPart(s); part.leaving && part.node == v.Status(node) {
		return part
	}
	return loadPart{}
}

func (v *View) loadPart(s *pb.Shard, r *pb.Replica) loadPart {
	left, order, report := v.Left(s, r), v.LoadOrder(s, r), v.lastReport(s, r)
	return loadPart{
		node: v.Status(r.Node), job: s.Job, task: schedule.Task{Order: order, Size: float64(max(left, s.StoredBytes)), Left: float64(left)},
		left: left, files: filesIn(s, left), fetched: max(0, s.StoredBytes-left), secondPass: s.State == pb.Shard_SEALED || order.SecondPass(),
		first:  r.Id == s.Leader && left > 1 && s.LoadOrder().Wanted(), // with one byte left, it is only being attached
		sealed: s.State == pb.Shard_SEALED, reported: report != nil, rescues: r.Urgency == pb.Urgency_URGENCY_NOW,
		awaitsSender: report.GetWantsSnapshot() || report.GetState() == pb.ReplicaReport_JOINING,
	}
}

// replacePart brings the totals and a node's queue up to date with a change to one replica's part.
func (v *View) replacePart(was, now loadPart) {
	if was == now {
		return
	}
	if was.left > 0 && !was.leaving && (now.left == 0 || was.node != now.node || was.job != now.job || was.task.Order != now.task.Order) {
		was.node.load(was.job).queue.delete(was.task)
	}
	if now.left > 0 && !now.leaving && (was.leaving || was.node != now.node || was.job != now.job || was.task != now.task) {
		now.node.load(now.job).queue.put(now.task)
	}
	v.countPart(now, 1)
	v.countPart(was, -1)
}

// countPart adds a part to the totals, or with sign -1 takes it away.
func (v *View) countPart(p loadPart, sign int64) {
	n := p.node
	if n == nil {
		return
	}
	f, left := v.flow(p.job), sign*p.left
	if f.Fetched += sign * p.fetched; left == 0 {
		return
	}
	f.Left, f.FilesLeft = f.Left+left, f.FilesLeft+sign*p.files
	if p.first {
		f.first.left, f.first.heard = f.first.left+left, v.Now
	}
	if p.sealed {
		f.lateLeft += left
	}
	if p.secondPass {
		f.SecondPassLeft += left
	}
	if p.task.Order.SecondPass() {
		l := n.load(p.job)
		if l.secondPassLeft += left; !p.sealed {
			l.secondPassUnsealed += left
		}
	}
	if p.awaitsSender {
		n.load(p.job).awaited.add(p.task.Order.Shard, left)
	}
	if p.left == 1 {
		n.load(p.job).fetched += int(sign)
	}
	if !p.reported {
		n.unreported += int(sign)
	}
	had, copied := n.Left[p.job], n.Jobs[p.job].GetCopyLeft()
	if n.Live { // as countReads would before and after
		if f.StoreLeft += max(0, had+left-copied) - max(0, had-copied); p.rescues {
			f.RescueLeft += left
		}
	}
	if p.rescues {
		n.load(p.job).rescueLeft += left
	}
	if n.Left[p.job] = had + left; had+left == 0 {
		if delete(n.Left, p.job); !n.met {
			delete(n.loads, p.job) // no report may ever come to do this
		}
	}
}

// countShard adds a shard that loads to its job's totals, or with sign -1 takes it away. Its replicas are counted apart.
func (v *View) countShard(s *pb.Shard, sign int64) {
	if !loads(s) {
		return
	}
	if f := v.flow(s.Job); s.State == pb.Shard_LOADING {
		f.Loading += int(sign)
	} else {
		f.Late += int(sign) * s.CountLate()
		f.Fetched -= sign * s.StoredBytes * int64(len(s.Replicas)) // the job's record counts a sealed shard as done
	}
}

func (v *View) takeJobs(n *Status, reports []*pb.JobReport) {
	jobs := make(map[uint64]*pb.JobReport, len(reports))
	for _, r := range reports {
		jobs[r.Job] = r
		if last := n.Jobs[r.Job]; last != nil && n.SecondPassLeft(r.Job) > 0 {
			n.load(r.Job).gained += r.RepairBytes - last.RepairBytes
		}
		if r.PartsReadBack > n.Jobs[r.Job].GetPartsReadBack() && r.Trouble == "" && n.loads[r.Job] != nil {
			n.loads[r.Job].advanced = true
		}
		f, now, was := v.flow(r.Job), r.Traffic, n.Jobs[r.Job].GetTraffic()
		if now.GetRequests() < was.GetRequests() {
			was = nil // the job was resumed, and the node counts afresh
		}
		store, peer := now.GetStoreBytes()-was.GetStoreBytes(), now.GetPeerBytes()-was.GetPeerBytes()
		f.Traffic.StoreBytes += store
		f.Traffic.PeerBytes += peer
		f.Traffic.Requests += now.GetRequests() - was.GetRequests()
		f.Traffic.Hedged += now.GetHedged() - was.GetHedged()
		if more := now.GetRetries() - was.GetRetries(); more > 0 {
			f.Traffic.Retries += more
			f.Retried = v.Now
		}
		if more := now.GetThrottled() - was.GetThrottled(); more > 0 {
			f.Traffic.Throttled += more
			f.Throttled = f.Retried // a refusal is counted once its file is served, which may be long afterwards
		}
		if store+peer > 0 {
			f.followFirst()
		}
		v.noteIntake(r.Job, n, n.Jobs[r.Job].GetIntake(), r.Intake)
	}
	v.setJobs(n, jobs)
}

// setJobs replaces a node's reports on jobs, which say what it will copy from peers.
func (v *View) setJobs(n *Status, jobs map[uint64]*pb.JobReport) {
	for job, report := range jobs {
		if n.RescueLeft(job) > 0 && Troubled(report) && !Troubled(n.Jobs[job]) {
			v.touchAll(n.name) // its shards may need other rescuers
		}
	}
	v.countCrawlers(n.Jobs, -1)
	v.countCrawlers(jobs, 1)
	v.recountReads(n, func() { n.Jobs = jobs })
}

// recountReads makes a change that affects what a node will read from the store.
func (v *View) recountReads(n *Status, change func()) {
	for job := range n.Left {
		v.countReads(n, job, -1)
	}
	change()
	for job := range n.Left {
		v.countReads(n, job, 1)
	}
}

// countReads adds what a node will read from the store to a job's totals, or with sign -1 takes it away.
func (v *View) countReads(n *Status, job uint64, sign int64) {
	if f := v.flow(job); n.Live {
		f.StoreLeft += sign * n.StoreLeft(job)
		f.RescueLeft += sign * n.RescueLeft(job)
	}
}

// RescueLeft returns the bytes of a job that the node has yet to load for shards with no other data.
func (n *Status) RescueLeft(job uint64) int64 {
	if l := n.loads[job]; l != nil {
		return l.rescueLeft
	}
	return 0
}

// StoreLeft returns the bytes of a job that the node has yet to read from the store.
func (n *Status) StoreLeft(job uint64) int64 { return max(0, n.Left[job]-n.Jobs[job].GetCopyLeft()) }

// Backlog returns the bytes that the node has yet to load, for all jobs.
func (n *Status) Backlog() (bytes int64) {
	for _, left := range n.Left {
		bytes += left
	}
	return bytes
}
