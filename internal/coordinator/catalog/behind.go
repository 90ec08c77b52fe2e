package catalog

import (
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// CopiesVersion is the first cluster version with fields for the nodes whose replicas may lack a promotion's point, and for when a
// standby's pairs were read. Before it, those nodes follow behindText in the outcome's text, which the sixth release stores and shows.
const (
	CopiesVersion = 7
	behindText    = "; the point may be missing from replicas on "
)

// SucceedStandby returns the last step of a promotion, for the cluster version in use.
func SucceedStandby(version uint32, pastBounds string, behind []string) *pb.StepStandby {
	step := &pb.StepStandby{Step: &pb.StepStandby_Succeed{Succeed: true}, PastBounds: pastBounds}
	if version >= CopiesVersion {
		step.NodesBehind = behind
	} else if len(behind) > 0 {
		step.PastBounds += behindText + strings.Join(behind, ", ")
	}
	return step
}

// PromotionOutcome returns what [SucceedStandby] was given for a job, which may be nil.
func PromotionOutcome(job *pb.JobRecord) (pastBounds string, behind []string) {
	pastBounds, nodes, found := strings.Cut(job.GetOutcome().GetPastBounds(), behindText)
	if found {
		return pastBounds, strings.Split(nodes, ", ")
	}
	return pastBounds, job.GetFollowing().GetNodesBehind()
}

// PromotedWithout returns the promotions that opened tables in a span, and ended while a node's replicas may have lacked their points.
func (c *Catalog) PromotedWithout(node string, span keys.Span) (jobs []*pb.JobRecord) {
	for t := range c.TablesIn(span) {
		job := c.jobs[t.Job]
		if _, behind := PromotionOutcome(job); slices.Contains(behind, node) && !slices.Contains(jobs, job) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}
