package health

import (
	"iter"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// load is one node's part in one job. Its progress is the growth of what its replicas say that they have fetched.
type load struct {
	queue              taskQueue // its unfinished replicas
	secondPassLeft     int64     // the bytes that those of the second pass still need
	secondPassUnsealed int64     // those of them in loading shards
	rescueLeft         int64     // see RescueLeft
	onePass            bool      // as in its last report on a late replica of such a shard
	awaited            awaited
	fetched            int // unfinished replicas that have all their bytes
	speed              schedule.Meter

	// Since the node's last report: the bytes and files that it has gained, and whether it has finished a replica or read some of one back.
	gained, gainedFiles int64
	advanced            bool
	// discarded is the bytes that it has thrown away, and not yet made up for, since it began to report trouble.
	discarded int64

	working bool      // it had work at its last report
	worked  time.Time // when it last reported with work
}

func (n *Status) load(job uint64) *load {
	if n.loads[job] == nil {
		n.loads[job] = &load{queue: newTaskQueue()}
	}
	return n.loads[job]
}

// noteProgress counts the difference between two reports on a replica. A first report holds
// work of unknown age, so it counts only from a node that this leader was already measuring.
func (v *View) noteProgress(n *Status, s *pb.Shard, member *pb.Replica, was, now *pb.ReplicaReport) {
	if member.Late && s.State == pb.Shard_LOADING {
		n.load(s.Job).onePass = now.OnePass
	}
	if !s.Loads(member) || was == nil && !n.measuring {
		return
	}
	l, gained := n.load(s.Job), now.Fetched-was.GetFetched()
	l.gained, l.gainedFiles = l.gained+gained, l.gainedFiles+filesIn(s, gained)
	l.advanced = l.advanced || now.State == pb.ReplicaReport_LOADED && was.GetState() != pb.ReplicaReport_LOADED
}

// filesIn returns how many of a shard's files so many of its bytes are, on average.
func filesIn(s *pb.Shard, bytes int64) int64 {
	return int64(float64(s.Content.GetFiles()) * float64(bytes) / float64(max(1, s.StoredBytes)))
}

// measure feeds the meters with a node's progress since its last report. sessionAge is zero if the report has none.
func (v *View) measure(n *Status, sessionAge time.Duration) {
	interval := v.Now.Sub(n.reported)
	if sessionAge > 0 {
		n.reportDelay = nextReportDelay(n.reportDelay, interval, sessionAge-n.sessionAge)
		interval, n.sessionAge = sessionAge-n.sessionAge, sessionAge
	}
	// A session begins with a report on every replica, which may take seconds and shows nothing of the node's speed.
	measuring, age := n.measuring, v.Now.Sub(n.connected)
	n.reported, n.measuring = v.Now, measuring || age.Seconds() >= schedule.Delay && n.unreported == 0 || age >= schedule.Memory
	n.measuredOnce = n.measuredOnce || measuring
	working, progressed, lately := false, false, false
	for number, l := range n.loads {
		job := v.Job(number)
		if job == nil || job.State != pb.JobRecord_RUNNING {
			if n.Left[number] == 0 {
				delete(n.loads, number)
			}
			continue
		}
		active := v.Active(job)
		if active && measuring && (l.working || l.gained > 0) {
			l.speed.Add(interval, l.gained)
			n.account.speed, _ = l.speed.Rate(schedule.Memory)
			l.worked, working, progressed = v.Now, working || !n.OnlyAwaits(number), progressed || l.gained > l.discarded || l.advanced
			if l.awaited.still += interval; l.gained > 0 || !n.OnlyAwaits(number) {
				l.awaited.still = 0
			}
		}
		if v.Now.Sub(l.worked) > schedule.Memory {
			l.speed = schedule.Meter{} // only new work can show what it does now
		} else {
			lately = true
		}
		l.discarded = max(l.discarded-l.gained, 0)
		if n.Jobs[number].GetTrouble() == "" {
			l.discarded = 0
		}
		n.account.loaded += l.gained
		v.flow(number).measure(v.Now, l.gained, l.gainedFiles, active && v.Informed() && n.measuredOnce, job.RateLimit, v.RunningCount())
		l.gained, l.gainedFiles, l.advanced, l.working = 0, 0, false, active && n.Left[number] > 0
	}
	if progressed || !lately {
		n.Still = 0
	} else if working {
		n.Still += interval
	}
}

// Speed returns the bytes a second at which a node has loaded a job over the last span of the
// time that it had work. It reports false if the node has not lately had enough work to tell.
func (n *Status) Speed(job uint64, span time.Duration) (speed float64, known bool) {
	if l := n.loads[job]; l != nil {
		return l.speed.Rate(span)
	}
	return 0, false
}

// Measured returns for how long a node's speed at a job has been measured.
func (n *Status) Measured(job uint64) time.Duration {
	if l := n.loads[job]; l != nil {
		return l.speed.Measured()
	}
	return 0
}

// Rate returns the bytes a second that a node is loading now, for all jobs.
func (n *Status) Rate() (rate float64) {
	for _, l := range n.loads {
		if speed, _ := l.speed.Rate(schedule.Recent); l.working && n.Live {
			rate += speed
		}
	}
	return rate
}

// Queue yields a node's unfinished replicas of a job, in the order in which it loads them. It counts as a change to the view.
func (n *Status) Queue(job uint64) iter.Seq[schedule.Task] {
	return func(yield func(schedule.Task) bool) {
		if l := n.loads[job]; l != nil {
			l.queue.current().Ascend(yield)
		}
	}
}

// SecondPassLeft returns the bytes that a node has yet to load in a job's second pass.
func (n *Status) SecondPassLeft(job uint64) int64 {
	if l := n.loads[job]; l != nil {
		return l.secondPassLeft
	}
	return 0
}

// SecondPassUnsealed returns the part of SecondPassLeft that is in shards which are not sealed.
func (n *Status) SecondPassUnsealed(job uint64) int64 {
	if l := n.loads[job]; l != nil {
		return l.secondPassUnsealed
	}
	return 0
}

// OnePass reports whether a node loads a job's late replicas together with their shards' others.
func (n *Status) OnePass(job uint64) bool { return n.loads[job] != nil && n.loads[job].onePass }

// Reported reports whether a node has had its say, in this session, on the replicas that it is to load. Until then they seem to lack all their data.
func (n *Status) Reported() bool { return n.measuring }

// QueueBackward is Queue from the last replica to the first.
func (n *Status) QueueBackward(job uint64) iter.Seq[schedule.Task] {
	return func(yield func(schedule.Task) bool) {
		if l := n.loads[job]; l != nil {
			l.queue.current().Descend(yield)
		}
	}
}

// QueueSnapshot is Queue as it is now, and may be read while the view changes. It copies nothing.
func (n *Status) QueueSnapshot(job uint64) iter.Seq[schedule.Task] {
	queue := n.load(job).queue.current().Clone()
	return func(yield func(schedule.Task) bool) { queue.Ascend(yield) }
}

// Speeds returns the speed of each usable node over the last span, for one job, and their median. The median
// stands in for a node that has not been measured. All are zero if none has been.
func (v *View) Speeds(job uint64, span time.Duration) (speeds map[string]float64, median float64) {
	return v.speeds(job, span, (*schedule.Meter).Rate)
}

// TypicalSpeeds is Speeds, as by schedule.Meter.Typical.
func (v *View) TypicalSpeeds(job uint64, span time.Duration) (speeds map[string]float64, median float64) {
	return v.speeds(job, span, (*schedule.Meter).Typical)
}

func (v *View) speeds(job uint64, span time.Duration, rate func(*schedule.Meter, time.Duration) (float64, bool)) (speeds map[string]float64, median float64) {
	usable := v.Usable()
	speeds = make(map[string]float64, len(usable))
	known := make([]float64, 0, len(usable))
	for _, n := range usable {
		if l := v.Status(n.Name).loads[job]; l != nil {
			if speed, ok := rate(&l.speed, span); ok {
				speeds[n.Name], known = speed, append(known, speed)
			}
		}
	}
	if slices.Sort(known); len(known) > 0 {
		median = known[len(known)/2]
	}
	for _, n := range usable {
		if _, ok := speeds[n.Name]; !ok {
			speeds[n.Name] = median
		}
	}
	return speeds, median
}

// countPartners adds the pairs of nodes that share a shard, or with sign -1 takes them away.
func (v *View) countPartners(s *pb.Shard, sign int) {
	nodes := make([]*Status, 0, catalog.Copies)
	for _, r := range s.GetReplicas() {
		nodes = append(nodes, v.Status(r.Node))
	}
	for i, n := range nodes {
		for j, o := range nodes {
			if i != j {
				n.countPartner(o, int32(sign))
			}
		}
	}
}

func (n *Status) countPartner(o *Status, sign int32) {
	if lacking := o.number + 1 - len(n.shares); lacking > 0 {
		n.shares = append(n.shares, make([]int32, lacking)...)
	}
	if n.shares[o.number] == 0 {
		n.partners = append(n.partners, o)
	}
	if n.shares[o.number] += sign; n.shares[o.number] == 0 {
		n.partners = slices.DeleteFunc(n.partners, func(p *Status) bool { return p == o })
	}
}

// Partners reports whether two nodes share a shard, and so already keep a connection and exchange heartbeats.
func (v *View) Partners(a, b string) bool {
	n, o := v.Status(a), v.Status(b)
	return o != nil && o.number < len(n.shares) && n.shares[o.number] > 0
}

// Partners yields the nodes that share a shard with this one.
func (n *Status) Partners() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, o := range n.partners {
			if !yield(o.name) {
				return
			}
		}
	}
}

// PartnerCount returns the number of nodes that share a shard with a node.
func (v *View) PartnerCount(node string) int { return len(v.Status(node).partners) }
