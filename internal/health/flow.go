package health

import (
	"cmp"
	"slices"
	"sort"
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
		n.Worked = v.Now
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

// Rate returns the node's download rate when it last had work, in bytes a
// second, and whether that is a measure of the present.
func (n *Status) Rate() (rate float64, current bool) { return n.meter.rate, n.Live && n.meter.current }

// RateOver returns a live node's download rate over the last span, and false
// if it has not had work for that long. The span is at most Memory.
func (n *Status) RateOver(span time.Duration) (float64, bool) {
	rate, ok := n.meter.over(span)
	return rate, ok && n.Live
}

// Speed is RateOver with credit for the replicas that the node has synced, attached and
// read back meanwhile, since a node that is busy with those may download nothing.
func (n *Status) Speed(span time.Duration) (float64, bool) {
	fetched, ok := n.RateOver(span)
	loaded, _ := n.finished.over(span)
	return max(fetched, (fetched+loaded)/2), ok
}

// usual returns the node's speed over all that is remembered of its last spell of work: at least 1, or 0 if unknown.
func (n *Status) usual() float64 {
	if samples := n.meter.samples; len(samples) > 0 {
		if speed, ok := n.Speed(samples[len(samples)-1].at.Sub(samples[0].at)); ok {
			return max(speed, 1)
		}
	}
	return n.formerly
}

func (n *Status) pause() {
	n.formerly = n.usual()
	n.meter.pause()
	n.finished.pause()
}

// Speeds returns the usual speed of each usable node, and their median, which
// stands in for a node not yet measured. All are zero if none has been.
func (v *View) Speeds() (speeds map[string]float64, median float64) {
	speeds = map[string]float64{}
	var known []float64
	for _, n := range v.Usable() {
		if speeds[n.Name] = v.nodes[n.Name].usual(); speeds[n.Name] > 0 {
			known = append(known, speeds[n.Name])
		}
	}
	median = Median(known)
	for name, speed := range speeds {
		speeds[name] = cmp.Or(speed, median)
	}
	// A node that has been named may have slowed down lately, and lost its work before that could show.
	for _, job := range v.Running() {
		for _, name := range job.ExemptNodes {
			if speeds[name] > 0 && v.nodes[name].usual() > 0 {
				speeds[name] = min(speeds[name], max(v.nodes[name].meter.rate, 1))
			}
		}
	}
	return speeds, median
}

// Median sorts values and returns the middle one, or zero.
func Median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Ahead returns the node's work left, in bytes. A replica that is fetched counts as half done.
func (n *Status) Ahead() float64 { return float64(n.Backlog() + n.Piled/2) }

// meter measures rates over sliding windows of uninterrupted work.
type meter struct {
	samples []sample // all but the last are at least spacing apart
	rate    float64  // over window
	current bool
}

type sample struct {
	at    time.Time
	total int64
}

const (
	// Memory is the longest span over which a node's rate is known.
	Memory  = 30 * time.Second
	window  = 1400 * time.Millisecond
	spacing = 100 * time.Millisecond
)

func (m *meter) add(now time.Time, bytes int64) {
	if n := len(m.samples); n > 0 {
		bytes += m.samples[n-1].total
		if n > 1 && m.samples[n-1].at.Sub(m.samples[n-2].at) < spacing {
			m.samples = m.samples[:n-1]
		}
	}
	m.samples = append(m.samples, sample{now, bytes})
	for len(m.samples) > 2 && now.Sub(m.samples[1].at) >= Memory {
		m.samples = m.samples[1:]
	}
	if rate, ok := m.over(window); ok {
		m.rate, m.current = rate, true
	}
}

// over returns the rate over the shortest stretch that is at least span, and at least window.
func (m *meter) over(span time.Duration) (rate float64, ok bool) {
	if len(m.samples) == 0 {
		return 0, false
	}
	last := m.samples[len(m.samples)-1]
	i := sort.Search(len(m.samples), func(i int) bool { return last.at.Sub(m.samples[i].at) < max(span, window) })
	if i == 0 {
		return 0, false
	}
	from := m.samples[i-1]
	return float64(last.total-from.total) / last.at.Sub(from.at).Seconds(), true
}

func (m *meter) pause() { m.samples, m.current = nil, false }
