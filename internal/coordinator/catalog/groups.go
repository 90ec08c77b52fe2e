package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// A job with a separator opens its tables in groups. The planner gives a group's tables ids in a row,
// and keeps them in one unit. Here they fail together and are retried together, so that stays true.

// hiddenByGroup begins the reason of a sound table that fails because another of its group has.
const hiddenByGroup = "hidden with its group"

// GroupOf returns the name of the group that an unpublished table of job belongs to.
func GroupOf(job *pb.JobRecord, t *pb.TableRecord) string {
	return plan.GroupName(strings.TrimPrefix(t.Name, job.Request.GetPrefix()), job.Request.GetGroupBy())
}

// countGroups counts the groups of tables that are in id order. A job without a separator has none.
func countGroups(job *pb.JobRecord, tables []*pb.TableRecord) (groups int64) {
	if job.Request.GetGroupBy() == "" {
		return 0
	}
	for i, t := range tables {
		if i == 0 || GroupOf(job, t) != GroupOf(job, tables[i-1]) {
			groups++
		}
	}
	return groups
}

func countFailedGroups(job *pb.JobRecord, tables []*pb.TableRecord) int64 {
	return countGroups(job, slices.DeleteFunc(slices.Clone(tables), (*pb.TableRecord).GetDeferred))
}

// deferGroups defers each of a unit's tables that has a reason, and the rest of its group. It returns
// the tables that had neither failed nor been deferred before.
func (c *Catalog) deferGroups(job *pb.JobRecord, tables []*pb.TableRecord, reasons map[uint64]string) (deferred []*pb.TableRecord) {
	culprits := map[string]string{} // by group
	for _, t := range tables {
		if reasons[t.Id] != "" {
			culprits[GroupOf(job, t)] = t.Name
		}
	}
	for _, t := range tables {
		if culprit, waits := culprits[GroupOf(job, t)]; waits && !setAside(t) {
			reason := cmp.Or(reasons[t.Id], fmt.Sprintf("waits with its group for table %q", culprit))
			c.editTable(t, func(t *pb.TableRecord) { t.Deferred, t.Reason = true, reason })
			deferred = append(deferred, t)
		}
	}
	job.TablesDeferred += int64(len(deferred))
	return deferred
}

// failGroups fails each of a unit's tables that has a reason, and the rest of its group. It returns
// the tables that had not failed before.
func (c *Catalog) failGroups(job *pb.JobRecord, tables []*pb.TableRecord, reasons map[uint64]string) (failed []*pb.TableRecord) {
	culprits := map[string]string{} // by group
	for _, t := range tables {
		if reason := reasons[t.Id]; reason != "" {
			culprits[GroupOf(job, t)] = t.Name
			noteDamage(job, t, reason)
		}
	}
	for _, t := range tables {
		culprit, fails := culprits[GroupOf(job, t)]
		reason := reasons[t.Id]
		switch {
		case !fails:
			continue
		case t.State != pb.TableRecord_FAILED:
			failed = append(failed, t)
		case reason == "" || !strings.HasPrefix(t.Reason, hiddenByGroup):
			continue
		}
		if reason == "" {
			reason = fmt.Sprintf("%s, because table %q failed", hiddenByGroup, culprit)
		}
		if t.Deferred {
			job.TablesDeferred--
		}
		c.editTable(t, func(t *pb.TableRecord) { t.State, t.Reason, t.Deferred = pb.TableRecord_FAILED, reason, false })
	}
	job.TablesFailed += int64(len(failed))
	job.GroupsFailed += countGroups(job, failed)
	c.noteProgress(job)
	return failed
}
