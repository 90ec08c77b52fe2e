package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file finds the nodes that are up but do not get their orders done, whatever the cause.
//
// Each node has a debt, which outlasts its restarts. The debt grows while the node is overdue: it owes orders
// of some kind, and has finished none for much longer than its peers need, beyond the time that the data which it
// has received meanwhile explains. It also grows by lapseCost when the node drops its session, or an overdue
// order is called off. At debtLimit the node is failing, and the cluster works around it until it has behaved for a
// probation period. If half of the nodes are in debt, the cause is not theirs, and all but those with late disks or
// processes start afresh.
//
// That only steers placement. A failing node still votes and serves, and its reports still count.

const (
	debtLimit = 10 * time.Second
	lapseCost = 4 * time.Second
	// repayRatio is how many seconds without an overdue order repay one second of debt.
	repayRatio = 10
	// The probation doubles with each verdict, until the node has gone without one for maxProbation.
	minProbation = 10 * time.Second
	maxProbation = 8 * time.Minute

	// An order may take peerRatio times as long as the median node has needed for one within peerMemory.
	peerRatio  = 4
	peerMemory = 2 * time.Minute
	// It may also take as long as syncsPerOrder of that node's test writes. Idle nodes have done no orders to compare with.
	syncsPerOrder = 32
	// A node may move data as slowly as slowestRate bytes a second, or the median node's speed divided by slowestShare
	// if that is less. It may share that among parallelOrders.
	slowestRate    = 1 << 20
	slowestShare   = 8
	parallelOrders = 8

	// A node's test write may take slowSync, plus peerRatio times as long as the median node's. Unlike other orders,
	// it is due even while the node is worked around, so a slow disk stays failing for as long as it is slow.
	slowSync = 250 * time.Millisecond

	// Likewise, a process may on average be slowBeat late for its timers, plus peerRatio times as late as the median one.
	slowBeat = 50 * time.Millisecond

	// maxJudgeStep is the most time that one call of Judge charges for, so that a slow or paused leader blames no node.
	maxJudgeStep = 500 * time.Millisecond
)

// orderRules gives the time that an order of each kind may take however quick the peers are, and describes a node that takes longer.
var orderRules = [orderKinds]struct {
	allowed time.Duration
	symptom string
}{
	orderWrite:  {0, "its disk takes too long to write"}, // the node reports only those that have waited
	orderBeat:   {0, "its process keeps pausing"},
	orderLoad:   {5 * time.Second, "it does not load its replicas"},
	orderRun:    {3 * time.Second, "it does not start its replicas"},
	orderCopy:   {5 * time.Second, "copies to it do not arrive"},
	orderFreeze: {500 * time.Millisecond, "it is too slow for its shards to merge"},
	orderLead:   {2 * time.Second, "it does not take over as leader"},
	orderCommit: {3 * time.Second, "the shards that it leads do not finish their changes"},
}

const sessionSymptom = "it keeps restarting or losing touch"

// An orderQueue is the orders of one kind that a node owes.
type orderQueue struct {
	count, stuck int
	bytes        int64
	// waited is for how long the node has owed any since it last finished one. Calling an order off does not reset it.
	waited  time.Duration
	overdue bool
}

func (q *orderQueue) add(o order, sign int) {
	q.count += sign
	q.bytes += int64(sign) * o.bytes
	if o.stuck {
		q.stuck += sign
	}
}

// An account is one node's record of getting orders done.
type account struct {
	queues  [orderKinds]orderQueue
	debt    time.Duration // at most debtLimit
	symptom string        // of the last charge
	clean   time.Duration // for how long it has been present since then

	// These show how quick the node is, as a yardstick for the others.
	took   time.Duration // its last wait for an order that moves no data
	tookAt time.Time
	speed  float64 // bytes a second when it last loaded; zero if it never has
	// syncDelay is how long its last test write took.
	syncDelay time.Duration
	stutter   time.Duration // as in pb.Report

	slowness slowness

	waiting map[uint64]struct{} // the shards to which it owes an order
	// Since the last Judge, it has loaded so many bytes from backups, and received so many to catch up.
	loaded, caughtUp int64
	caughtUpInRun    int64 // as it last reported

	failingSince time.Time     // zero unless it is failing
	probation    time.Duration // of its last verdict; zero once that is forgiven
	excluded     bool          // it is failing, and enough other nodes can take replicas

	verdict NodeVerdict // as of the last Judge
}

func (a *account) charge(cost time.Duration, symptom string) {
	a.debt, a.symptom, a.clean = min(a.debt+cost, debtLimit), symptom, 0
}

// close notes that an order was done or called off.
func (a *account) close(o order, done bool, now time.Time) {
	q := &a.queues[o.kind]
	if o.kind != orderLoad && o.bytes == 0 && (q.waited > a.took || done && now.Sub(a.tookAt) > peerRatio*a.took) {
		a.took, a.tookAt = q.waited, now
	}
	if !done && q.overdue {
		a.charge(lapseCost, orderRules[o.kind].symptom)
	}
	if done && o.kind == orderFreeze {
		a.slowness.missedFreeze = time.Time{}
	}
	if done || q.overdue {
		q.waited, q.overdue = 0, false
	}
}

// latency returns how long the node has lately needed for an order that moves no data.
func (a *account) latency(now time.Time) (longest time.Duration) {
	if now.Sub(a.tookAt) < peerMemory {
		longest = a.took
	}
	for kind, q := range a.queues {
		if orderKind(kind) != orderLoad && q.count > 0 && q.bytes == 0 {
			longest = max(longest, q.waited)
		}
	}
	return longest
}

// A yardstick is how slow a node may be, given how quick its peers are.
type yardstick struct {
	latency, syncDelay, stutter time.Duration
	rate                        float64 // bytes a second
}

func (y yardstick) timeFor(bytes int64) time.Duration {
	return time.Duration(min(float64(bytes)/y.rate, 1e6) * float64(time.Second))
}

func (v *View) yardstickOf(nodes []*Status) yardstick {
	y := yardstick{rate: slowestRate}
	var latencies, syncDelays, stutters []time.Duration
	var speeds []float64
	for _, n := range nodes {
		syncDelays, stutters = append(syncDelays, n.account.syncDelay), append(stutters, n.account.stutter)
		if latencies = append(latencies, n.account.latency(v.Now)); n.account.speed > 0 {
			speeds = append(speeds, n.account.speed)
		}
	}
	if len(nodes) > 0 {
		y.latency = peerRatio*median(latencies) + syncsPerOrder*median(syncDelays)
		y.syncDelay = slowSync + peerRatio*median(syncDelays)
		y.stutter = slowBeat + peerRatio*median(stutters)
	}
	if len(speeds) > 0 {
		y.rate = min(y.rate, median(speeds)/slowestShare)
	}
	return y
}

// median sorts values, which must not be empty, and returns the middle one. Of two it takes the lower, so that
// half of the nodes cannot make a long delay the norm.
func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Judge charges the nodes for the time since its last call, and updates which are failing. It costs time in nodes, not in shards.
func (v *View) Judge() {
	elapsed := v.Now.Sub(v.judged)
	step := min(elapsed, maxJudgeStep)
	v.judged = v.Now
	v.review()
	v.weighNodes()
	v.measureSteps(elapsed)
	var present []*Status
	for _, record := range v.Nodes() {
		if n := v.Status(record.Name); n.present() {
			present = append(present, n)
		}
	}
	peers, inDebt := v.yardstickOf(present), 0
	for _, n := range present {
		v.markOverdue(n, step, peers)
		a := &n.account
		a.slowness.noteSync(a.syncDelay, step)
		if kind := a.firstOverdue(); kind >= 0 {
			a.charge(step, orderRules[kind].symptom)
		} else {
			a.clean += elapsed
		}
		if a.debt >= debtLimit/2 {
			inDebt++
		}
	}
	mostAreSound := 2*inDebt < len(present)
	v.giveVerdicts(mostAreSound)
	for _, n := range present {
		if a := &n.account; a.excused(mostAreSound) {
			a.debt = 0 // or it would hide a failing node long after the shared cause has ended
		} else if a.clean > 0 {
			a.debt = max(0, a.debt-step/repayRatio)
		}
	}
}

// excused reports whether a node's debt may have a cause that it shares.
func (a *account) excused(mostAreSound bool) bool {
	return !mostAreSound && !a.lateItself()
}

func (a *account) firstOverdue() int {
	for kind := range a.queues {
		if a.queues[kind].overdue {
			return kind
		}
	}
	return -1
}

// markOverdue adds step to a node's waits, and notes which are too long.
func (v *View) markOverdue(n *Status, step time.Duration, peers yardstick) {
	a := &n.account
	for kind := range orderKinds {
		q := &a.queues[kind]
		accountable := v.accountable(n, kind)
		if accountable {
			q.waited += step
		}
		q.waited = max(0, q.waited-peers.timeFor(a.progress(kind)))
		bytes := q.bytes / int64(max(1, q.count)) * int64(min(q.count, parallelOrders))
		q.overdue = accountable && q.waited > orderRules[kind].allowed+peers.latency+peers.timeFor(bytes)+n.reportDelay+v.Slack()
	}
	a.loaded, a.caughtUp = 0, 0
	if a.syncDelay > peers.syncDelay {
		a.queues[orderWrite].overdue = true
	}
	a.queues[orderBeat].overdue = a.stutter > peers.stutter
}

// progress returns the bytes that count towards a node's orders of a kind. Catching up takes its link, disk and processors, so
// it counts towards all. While a copy is stuck it does not, since the same bytes may arrive again and again.
func (a *account) progress(kind orderKind) (bytes int64) {
	if kind == orderLoad {
		bytes = max(0, a.loaded)
	}
	if a.queues[orderCopy].stuck == 0 {
		bytes += a.caughtUp
	}
	return bytes
}

// noteCaughtUp takes in the total of a report. One that has fallen is of a new run.
func (a *account) noteCaughtUp(total int64) {
	a.caughtUp, a.caughtUpInRun = a.caughtUp+max(0, total-a.caughtUpInRun), total
}

// lateItself reports whether the node's own disk or process is late. No other node can be the cause of that.
func (a *account) lateItself() bool {
	return a.queues[orderWrite].overdue || a.queues[orderBeat].overdue
}

// accountable reports whether a node owes orders of a kind, and nothing outside it is holding them back.
func (v *View) accountable(n *Status, kind orderKind) bool {
	switch {
	case n.account.queues[kind].count == 0:
		return false
	case kind == orderCopy:
		return v.RepairLimit() == 0
	case kind == orderLoad:
		for job := range n.Left {
			if job != 0 && v.loadHeldBack(n, job) {
				return false
			}
		}
		return n.account.queues[orderCopy].count == 0 // a copy may take all of its link
	}
	return true
}

// loadHeldBack reports whether the store, other nodes, clients, this leader or an operator keep a node from loading a job.
func (v *View) loadHeldBack(n *Status, job uint64) bool {
	report := n.Jobs[job]
	limit := float64(v.Job(job).GetRateLimit())
	limited := limit > 0 && limit*float64(n.Left[job]) < slowestRate*float64(v.Flow(job).Left)
	outside := []pb.JobReport_Limit{pb.JobReport_STORE, pb.JobReport_PEERS, pb.JobReport_CLIENTS, pb.JobReport_COORDINATOR}
	// A disk that refuses files causes trouble and retries too.
	storeFails := (report.GetTrouble() != "" || v.Now.Sub(v.Flow(job).Retried) < schedule.Memory) && report.GetLimit() != pb.JobReport_DISK
	storeFails = storeFails || report.GetCrawls() && v.Flow(job).StoreCrawls()
	return !v.Active(v.Job(job)) || limited || v.FirstPending(job) || storeFails || slices.Contains(outside, report.GetLimit())
}

// giveVerdicts starts and ends the nodes' times as failing.
func (v *View) giveVerdicts(mostAreSound bool) {
	takers := 0
	for _, record := range v.Nodes() {
		n := v.Status(record.Name)
		a := &n.account
		switch failing := n.failing(); {
		case a.excused(mostAreSound) || record.State == pb.NodeRecord_GONE || failing && a.clean >= a.probation:
			a.failingSince = time.Time{}
		case !failing && a.debt >= debtLimit:
			a.failingSince, a.probation = v.Now, min(max(minProbation, 2*a.probation), maxProbation)
		case a.clean >= a.probation+maxProbation:
			a.probation = 0
		}
		if record.State == pb.NodeRecord_ACTIVE && n.present() && !n.failing() {
			takers++
		}
	}
	for _, record := range v.Nodes() {
		n := v.Status(record.Name)
		a := &n.account
		a.excluded = n.failing() && takers >= catalog.Copies
		was := a.verdict
		a.verdict = v.verdictOn(record)
		blameChanged := (was ^ a.verdict).Is(NodeWritesLate | NodeFailing)
		if blameChanged && v.OnBlame != nil {
			v.OnBlame(record.Name, a.verdict, a.symptom)
		}
		if blameChanged || was.Fit(ToLead) != a.verdict.Fit(ToLead) {
			v.touchAll(record.Name)
		}
	}
}

// NoteLateHold charges a node that has failed a backup's cut by answering too slowly.
func (v *View) NoteLateHold(node string) {
	if n := v.Status(node); n != nil {
		n.account.charge(lapseCost, "it answers too slowly for the shards that it leads to be backed up")
	}
}

// failing reports whether the node has lately not got its orders done. It may be present or not.
func (n *Status) failing() bool { return !n.account.failingSince.IsZero() }

// tooLateToLead reports whether the node's disk or process has been late for more than a moment.
func (n *Status) tooLateToLead() bool { return n.account.lateItself() && n.account.debt >= debtLimit/4 }

// hinders reports whether the node is to blame if the other members of a shard that it leads get nothing done.
func (n *Status) hinders() bool { return n.failing() || n.tooLateToLead() }

// FailingFor returns for how long a failing node has held the cluster up, or zero for any other.
func (v *View) FailingFor(node string) time.Duration {
	if !v.Status(node).failing() {
		return 0
	}
	return debtLimit + v.Now.Sub(v.Status(node).account.failingSince)
}

// Symptom says what a failing node does not get done. It is empty for any other, and for one that has since stayed away.
func (v *View) Symptom(node string) string {
	if !v.Status(node).failing() || v.Away(node) > schedule.Memory || v.Status(node).stuck() {
		return ""
	}
	return v.Status(node).account.symptom
}

// FailingNotes describes each node that has a Symptom.
func (v *View) FailingNotes() (notes []string) {
	for _, n := range v.Nodes() {
		if symptom := v.Symptom(n.Name); symptom != "" {
			notes = append(notes, n.Name+" is failing ("+symptom+")")
		}
	}
	return notes
}

// HeldUp returns for how long a replica has been of no use to its shard: for its node's absence or, if that is
// failing and the shard lacks something from it, since its trouble began. Restarts do not reset the latter.
func (v *View) HeldUp(s *pb.Shard, r *pb.Replica) time.Duration {
	if v.Status(r.Node).failing() && (!v.Status(r.Node).present() || s.State == pb.Shard_LOADING && v.Left(s, r) > 0 || v.waitsFor(s, r)) {
		return max(v.Away(r.Node), v.FailingFor(r.Node))
	}
	return v.Away(r.Node)
}

// AddHeldUp adds to shards those that an absent or failing node may hold up. While it is present, that leaves out those that lack nothing from it.
func (v *View) AddHeldUp(shards map[uint64]struct{}, node string) {
	n := v.Status(node)
	if !n.present() {
		maps.Copy(shards, v.Holding(node).Shards)
		return
	}
	if !n.account.excluded {
		return // no other node could take them
	}
	maps.Copy(shards, n.account.waiting)
	for job := range n.loads {
		for task := range n.Queue(job) {
			shards[task.Order.Shard] = struct{}{}
		}
	}
}
