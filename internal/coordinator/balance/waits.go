package balance

import (
	"cmp"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A loaded job always waits for the splits and merges of its own shards. It waits for those of other shards, and for
// their reports, only for a while, since clients and other jobs may never leave them all at rest. After that it ends
// once compactness and the balance bound hold whatever those shards report.

// WaitsFor says what keeps a settling job from ending, or is empty.
func (v Verdict) WaitsFor(job *pb.JobRecord) string {
	if job.Request.GetEmergency() && v.NoRoom != "" {
		return v.byJob[job.Number]
	}
	return cmp.Or(v.byJob[job.Number], v.pending)
}

// ownWaits says, by job, which split or merge of its own shards each must wait for. merging has the shards that are to be merged.
func (c *census) ownWaits(settling []*pb.JobRecord, merging []*entry) map[uint64]string {
	waits, owners := map[uint64]string{}, NewOwners(settling)
	for _, e := range merging {
		for _, job := range owners.Of(e.Shard) {
			waits[job.Number] = mergingSmall
		}
	}
	for e := range c.in(health.IsSplitDue) {
		if len(waits) == len(settling) {
			break
		}
		for _, job := range owners.Of(e.Shard) {
			if _, known := waits[job.Number]; !known {
				waits[job.Number] = c.splitting(job, e)
			}
		}
	}
	return waits
}

// loadedLately allows for elections, restarts and the space of replicas that have left, which all take a moment.
func (c *census) loadedLately(job *pb.JobRecord) bool {
	return c.View.Now.Sub(time.UnixMilli(max(job.LoadedMs, job.FilledMs, job.GetRewind().GetCheckedMs()))) < reclaimTime
}

// compactAtWorst reports whether compactness would hold if every shard of unknown size were small.
func (c *census) compactAtWorst() bool {
	spare := c.mostSmall() - c.tally.Small
	for _, unknown := range []health.Condition{health.IsUnheard, health.IsUnmeasured} {
		for e := range c.in(unknown) {
			if !e.small {
				spare--
			}
			if spare < 0 {
				return false
			}
		}
	}
	return spare >= 0
}

// evenAtWorst reports whether each node would be within the balance bound if it led all of its shards that are unheard of.
func (c *census) evenAtWorst() bool {
	mayLead, most := map[*member]int{}, c.required(leading).most
	for e := range c.in(health.IsUnheard) {
		for _, r := range e.Members() {
			if m := c.byName[r.Node]; m != nil && r != c.View.ShardVerdict(e.Shard).Leader {
				if mayLead[m]++; m.leading+mayLead[m] > most {
					return false
				}
			}
		}
	}
	return true
}
