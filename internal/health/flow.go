package health

import (
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// Flow is a job's loading, kept as running totals so that status needs no scan.
type Flow struct {
	Loading   int   // shards
	Fetched   int64 // bytes, over all the replicas of those shards
	Left      int64 // bytes that those replicas still need
	StoreLeft int64 // those of them that will come from the store, not from peers
	// FilesLeft is Left in files, of which one may count in part. The planned leaders need LedLeft and LedFilesLeft.
	FilesLeft, LedLeft, LedFilesLeft int64

	Traffic *api.Traffic
	// When a node last said that the store throttled it, or that it had to repeat a request.
	Throttled, Retried time.Time

	trend trend
	first first
}

// Flow returns a job's totals.
func (v *View) Flow(job uint64) Flow {
	if f := v.jobs[job]; f != nil {
		return *f
	}
	return Flow{Traffic: &api.Traffic{}}
}

func (v *View) flow(job uint64) *Flow {
	if v.jobs[job] == nil {
		v.jobs[job] = new(v.Flow(job))
	}
	return v.jobs[job]
}

// Left returns the bytes that a loading replica still needs: at least one, until it is loaded.
func (v *View) Left(s *pb.Shard, r *pb.Replica) int64 {
	report := v.lastReport(s, r)
	if report.GetState() == pb.ReplicaReport_LOADED {
		return 0
	}
	return max(1, s.StoredBytes-report.GetFetched())
}

// count adds a loading shard to the totals, or with sign -1 takes it away.
func (v *View) count(s *pb.Shard, sign int64) {
	if s == nil || s.State != pb.Shard_LOADING {
		return
	}
	f := v.flow(s.Job)
	f.Loading += int(sign)
	for _, r := range s.Replicas {
		n, left := v.nodes[r.Node], v.Left(s, r)
		f.Left += sign * left
		files := int64(float64(s.Content.GetFiles()) * float64(left) / float64(max(1, s.StoredBytes)))
		if f.FilesLeft += sign * files; r.Id == s.Leader {
			f.LedLeft += sign * left
			f.LedFilesLeft += sign * files
			if s.Content.GetPriority() == 0 && left > 1 { // with one byte left, it is only being attached
				f.first.left, f.first.heard = f.first.left+sign*left, v.Now
			}
		}
		if report := v.lastReport(s, r); left > 0 && report.GetFetched() >= s.StoredBytes {
			n.Piled += sign * s.StoredBytes
		}
		f.Fetched += sign * max(0, s.StoredBytes-left)
		f.StoreLeft -= n.StoreLeft(s.Job)
		if n.Left[s.Job] += sign * left; n.Left[s.Job] == 0 {
			delete(n.Left, s.Job)
		}
		f.StoreLeft += n.StoreLeft(s.Job)
	}
}

func (v *View) takeJobs(n *Status, reports []*pb.JobReport) {
	var received int64
	jobs := make(map[uint64]*pb.JobReport, len(reports))
	for _, r := range reports {
		jobs[r.Job] = r
		f, now, was := v.flow(r.Job), r.Traffic, n.Jobs[r.Job].GetTraffic()
		if now.GetRequests() < was.GetRequests() {
			was = nil // the job was resumed, and the node counts afresh
		}
		store, peer := now.GetStoreBytes()-was.GetStoreBytes(), now.GetPeerBytes()-was.GetPeerBytes()
		received += store + peer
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
			f.Throttled = v.Now
		}
		if store+peer > 0 {
			v.follow(r.Job, f, was == nil)
			v.followFirst(r.Job, f)
		}
	}
	v.setJobs(n, jobs)
	if v.working(n) {
		var waited time.Duration
		if n.Waiting() && len(n.waited.samples) > 0 {
			waited = v.Now.Sub(n.Worked)
		}
		n.Worked = v.Now
		n.waited.add(v.Now, int64(waited))
		n.meter.add(v.Now, received)
		n.finished.add(v.Now, n.justLoaded)
	} else {
		n.pause()
	}
	n.justLoaded = 0
}

// setJobs replaces a node's reports on jobs, which say what it will copy from peers.
func (v *View) setJobs(n *Status, jobs map[uint64]*pb.JobReport) {
	for job := range n.Left {
		v.flow(job).StoreLeft -= n.StoreLeft(job)
	}
	n.Jobs = jobs
	for job := range n.Left {
		v.flow(job).StoreLeft += n.StoreLeft(job)
	}
}

// StoreLeft returns the bytes of a job that the node has yet to read from the store.
func (n *Status) StoreLeft(job uint64) int64 { return max(0, n.Left[job]-n.Jobs[job].GetCopyLeft()) }

func (v *View) working(n *Status) bool {
	for number := range n.Left {
		if job := v.Job(number); job != nil && !job.Held && n.Jobs[number] != nil {
			return true
		}
	}
	return false
}

// Backlog returns the bytes that the node has yet to load, for all jobs.
func (n *Status) Backlog() (bytes int64) {
	for _, left := range n.Left {
		bytes += left
	}
	return bytes
}
