package bench

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// faultGrace is how long after a fault the job's time left may be wrong.
const faultGrace = 5 * time.Second

func (r *run) recordPolls(polls []Sample) {
	var slowest float64
	for i, poll := range polls {
		if i > 0 {
			slowest = max(slowest, poll.Seconds-polls[i-1].Seconds-pollInterval.Seconds())
		}
		if i == 0 || i == len(polls)-1 || poll.Seconds-r.Timeline[len(r.Timeline)-1].Seconds >= sampleInterval.Seconds() {
			r.Timeline = append(r.Timeline, poll)
		}
	}
	r.set(slowestStatus, slowest)
	reached := func(percent int64) int {
		return slices.IndexFunc(polls, func(s Sample) bool { return 100*s.TablesDone >= percent*r.Tables })
	}
	if i := reached(50); i >= 0 {
		r.set("half_tables_seconds", polls[i].Seconds)
		r.set(halfTablesShare, polls[i].Seconds/r.Seconds)
	}
	if i := reached(99); i >= 0 {
		r.set("most_tables_seconds", polls[i].Seconds)
	}
	if i := reached(100); i >= 0 {
		r.set("all_tables_seconds", polls[i].Seconds)
		if r.FloorSeconds != nil {
			r.set(allTablesRatio, polls[i].Seconds / *r.FloorSeconds)
		}
	}
	r.set(stalledNodes, float64(countStalled(polls)))
}

var nodeName = regexp.MustCompile(`\bnode-\d+`)

// countStalled returns how many nodes the job has at some time named as making no progress.
func countStalled(polls []Sample) int {
	named := map[string]bool{}
	for _, poll := range polls {
		if strings.Contains(poll.Bottleneck, "no progress") {
			for _, name := range nodeName.FindAllString(poll.Bottleneck, -1) {
				named[name] = true
			}
		}
	}
	return len(named)
}

// recordTimeLeft records the worst estimate from a fifth of the way on. Against the true time left,
// any error is unbounded at the very end, so in the last tenth it is measured against that tenth.
// Estimates in the first seconds after a fault do not count.
func (r *run) recordTimeLeft(polls []Sample) {
	var worst float64
	for _, poll := range polls {
		afterFault := slices.ContainsFunc(r.scenario.Events, func(e Event) bool {
			since := poll.Seconds - e.At*r.scenario.healthyFloor(r.Bytes)
			return since >= 0 && since < faultGrace.Seconds()
		})
		if left := r.Seconds - poll.Seconds; poll.Seconds >= r.Seconds/5 && !afterFault {
			worst = max(worst, math.Abs(max(0, poll.SecondsLeft)-left)/max(left, r.Seconds/10))
		}
	}
	r.set(timeLeftError, worst)
}

// recordOrder compares the mean time until a table was ready with that of loading equal tables one by
// one at the floor's rate.
func (r *run) recordOrder(polls []Sample) {
	if r.scenario.Work != Restore || !r.scenario.Data.UniformTables || r.FloorSeconds == nil {
		return
	}
	tables := float64(r.Tables)
	r.set(orderRatio, meanReadySeconds(polls)/(*r.FloorSeconds*(tables+1)/(2*tables)))
}

// meanReadySeconds returns the mean time at which polls first counted a table as done.
func meanReadySeconds(polls []Sample) float64 {
	var sum float64
	var done int64
	for _, poll := range polls {
		sum += float64(poll.TablesDone-done) * poll.Seconds
		done = poll.TablesDone
	}
	return sum / float64(done)
}
