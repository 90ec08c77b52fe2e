package health

import "github.com/longshore-db/longshore/internal/pb"

// crawlers counts the nodes that last got next to nothing from a job's store, and the others that are fetching.
type crawlers struct{ crawling, sound int }

// countCrawlers adds a node's reports to their jobs' counts, or with sign -1 takes them away.
func (v *View) countCrawlers(reports map[uint64]*pb.JobReport, sign int) {
	for job, report := range reports {
		if f := v.jobs[job]; f == nil {
			continue
		} else if report.Crawls {
			f.crawlers.crawling += sign
		} else if report.Limit != pb.JobReport_NONE {
			f.crawlers.sound += sign
		}
	}
}

// StoreCrawls reports whether the job's store has all but stopped. What one node says may be due to its own link.
func (f Flow) StoreCrawls() bool { return f.crawlers.crawling > max(f.crawlers.sound, 1) }
