package load

import (
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// A store can all but stop without an error. A node that waits for it, and reads it at crawlShare of its best rate or less, gets
// nowhere. After crawlTime of that, its late replicas ask their peers for snapshots. It cannot tell the store from its own link,
// but over a bad link a snapshot is no slower. The leader tells the two apart, by how many nodes report it.
const (
	crawlShare = 0.1
	// leastRate stands in, in bytes a second, on a node that has started since the store was fast.
	leastRate = 128 << 10
	crawlTime = 15 * time.Second
	// A crawl is reported after crawlShown.
	crawlShown = 3 * time.Second
)

// crawl watches the rate at which a node reads stores while a job waits for the store. It keeps its verdict while the job has nothing to fetch.
type crawl struct {
	best, rate float64 // bytes a second
	lasted     time.Duration
}

// tick takes the node's rate for all jobs, since they share its link. Time in which the node holds itself up shows nothing.
func (c *crawl) tick(dt time.Duration, rate float64, waits bool) {
	c.best, c.rate = max(c.best, rate), rate
	if rate > max(crawlShare*c.best, leastRate) {
		c.lasted = 0
	} else if waits {
		c.lasted += dt
	}
}

// lasts reports whether the store has got the node nowhere for long enough to give it up.
func (c *crawl) lasts() bool { return c.lasted >= crawlTime }

// shows reports whether the node is known to have been far faster.
func (c *crawl) shows() bool { return c.lasted >= crawlShown && c.rate <= crawlShare*c.best }

// waitsForStore reports whether the store's answers, and nothing on this node, held a job up in a tick.
// Beside a snapshot, the node holds requests back itself.
func (l *Loader) waitsForStore(j *job, limit pb.JobReport_Limit, asking bool) bool {
	outside := limit == pb.JobReport_LINK || limit == pb.JobReport_STORE || limit == pb.JobReport_PEERS
	return asking && outside && l.snapshots == 0 && j.rateLimited <= 0.5
}
