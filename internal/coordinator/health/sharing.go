package health

import (
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// A sample holds a report from each node that has work, and sampleTime of the mean one. On slow links it also holds
	// sampleBytes, since a few packets more or fewer would otherwise decide. It waits for neither beyond longestSample.
	sampleTime, longestSample = 300 * time.Millisecond, time.Second
	sampleBytes               = 2 << 20

	// A node shares up to sharedShards at once, and opening the connections for one takes about connectBytes.
	// No trial is made whose connections would cost over connectShare of the bytes that could still be shared.
	sharedShards = 10
	connectBytes = 72 << 10
	connectShare = 0.03
)

// sharing gathers the nodes' reports into samples, for the decision whether a job's replicas share downloads.
type sharing struct {
	chooser *schedule.Chooser // nil until a node has said what it does

	// The sample so far.
	began   time.Time
	awaited int // nodes
	all     schedule.Intake
	zones   map[string]schedule.Intake
	nodes   map[*Status]struct{}
}

// Sharing returns whether the job's replicas are to share downloads.
func (f Flow) Sharing() pb.Sharing { return f.sharing.chooser.Order() }

// SharingOn is a job's Sharing for one node, since only some zones may need it.
func (v *View) SharingOn(job uint64, node string) pb.Sharing {
	if f := v.jobs[job]; f != nil {
		return f.sharing.chooser.OrderIn(v.Node(node).GetZone())
	}
	return pb.Sharing_SHARING_UNDECIDED
}

// noteIntake counts what a node has received between two reports, if it followed the present order all that time.
func (v *View) noteIntake(job uint64, n *Status, was, now *pb.Intake) {
	f := v.flow(job)
	s := &f.sharing
	if now.GetSharing() == pb.Sharing_SHARING_UNDECIDED {
		return
	}
	if s.chooser == nil {
		s.chooser = schedule.TakeOver(now.Sharing)
	}
	name := v.Node(n.name).GetZone()
	if was.GetSharing() != now.Sharing || now.Sharing != s.chooser.OrderIn(name) || now.Micros <= was.Micros {
		return
	}
	if s.nodes == nil {
		s.began, s.zones, s.nodes = v.Now, map[string]schedule.Intake{}, map[*Status]struct{}{}
		s.awaited = v.countChoosing(job)
	}
	more := schedule.Intake{
		Store: now.StoreBytes - was.StoreBytes, Peers: now.PeerBytes - was.PeerBytes,
		Time: time.Duration(now.Micros-was.Micros) * time.Microsecond, Waiting: time.Duration(now.WaitingMicros-was.WaitingMicros) * time.Microsecond,
	}
	zone := s.zones[name]
	zone.Add(more)
	s.all.Add(more)
	s.zones[name], s.nodes[n] = zone, struct{}{}

	nodes := int64(len(s.nodes))
	length := s.all.Time / time.Duration(nodes)
	whole := len(s.nodes) >= s.awaited && s.all.Store+s.all.Peers >= sampleBytes
	if length < sampleTime || !whole && v.Now.Sub(s.began) < longestSample {
		return
	}
	sample := schedule.Sample{Time: length, Zones: s.zones}
	// No peer has the files of a sealed shard.
	shards := min(int64(f.Loading)*catalog.Copies, sharedShards*nodes)
	if shards > 0 && float64(shards*connectBytes) <= connectShare*float64(f.Left-f.lateLeft) {
		sample.Left = f.Left / nodes
	}
	s.chooser.Tick(sample)
	*s = sharing{chooser: s.chooser}
}

// countChoosing returns how many nodes have work in a job, and follow the decision on it.
func (v *View) countChoosing(job uint64) (count int) {
	for _, node := range v.Nodes() {
		if n := v.Status(node.Name); n.Live && n.Left[job] > 0 && n.Jobs[job].GetIntake() != nil {
			count++
		}
	}
	return count
}
