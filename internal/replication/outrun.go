package replication

import (
	"math"
	"time"
)

// A snapshot is of use only if the log still has every later entry when it arrives. So a leader keeps those for the member that it
// fills, up to keptLogCopying and the logs' share of the disk. If writes outrun a snapshot even so, the next is hurried: its
// receiver sees Status.Hurried. If they outrun that one too, the leader names the member in Status.Outrun. So it does
// if the member then takes the log more slowly than it is written.

// keptLogCopying is how much log is kept for a member from its snapshot on, until it has caught up.
const keptLogCopying = 2 << 30

// trendBeats is the time between two measurements of what such a member lacks.
const trendBeats = 20

// copying is the progress of a member that is being brought up to date by a snapshot and the entries after it.
type copying struct {
	from   uint64 // the index of the last snapshot that was captured for it, or 0 if that failed or is done with
	outrun int    // snapshots in a row whose later entries were cut
	// lacks is how many bytes of the log it lacked when that was last measured, and grown how often in a row that had grown.
	lacks    int64
	measured time.Time
	grown    int
}

// noteCapture records that a snapshot is about to be sent to a member, and reports whether to hurry it.
func (r *replica) noteCapture(to uint64) (hurry bool) {
	f := r.leadership.of(to)
	if f.copying.from != 0 && max(f.copying.from, f.Match) < r.log.record.BaseIndex {
		f.copying.outrun++
	}
	f.copying.from = r.log.applied
	return f.copying.outrun > 0
}

// reviewCopies forgets the snapshots of members that have caught up since.
func (r *replica) reviewCopies() {
	for id, f := range r.leadership.followers {
		if f.copying != (copying{}) && f.cancelSnapshot == nil && f.Match >= f.copying.from && r.health(id).caughtUp {
			f.copying = copying{}
		}
		r.measureBacklog(id, f)
	}
}

// measureBacklog follows how far a member is behind once its snapshot has arrived. Its absence or a full disk is another cause.
func (r *replica) measureBacklog(id uint64, f *follower) {
	c := &f.copying
	if c.from == 0 || f.cancelSnapshot != nil || !r.live(id) || r.full(id) {
		c.measured, c.grown = time.Time{}, 0
		return
	}
	now := r.host.env.now()
	if now.Sub(c.measured) < r.host.span(trendBeats) {
		return
	}
	lacks := r.log.bytesAfter(max(c.from, f.Match))
	if c.grown++; c.measured.IsZero() || lacks <= c.lacks {
		c.grown = 0
	}
	c.lacks, c.measured = lacks, now
}

// neededByCopies returns the index after which entries must stay for the members that are being filled. It leaves out
// those that would need more than limit bytes.
func (r *replica) neededByCopies(limit int64) uint64 {
	index := uint64(math.MaxUint64)
	if r.leadership == nil {
		return index
	}
	for id, f := range r.leadership.followers {
		if f.copying.from == 0 || r.seat(id) == nil || !r.live(id) && f.cancelSnapshot == nil || f.skipped {
			continue
		}
		if needs := max(f.copying.from, f.Match); needs >= r.log.overflow(limit) {
			index = min(index, needs)
		}
	}
	return index
}

// outrun returns Status.Outrun.
func (r *replica) outrun() (nodes []string) {
	if r.leadership == nil {
		return nil
	}
	for _, s := range r.roster().GetSeats() {
		if c := r.leadership.of(s.Id).copying; (c.outrun > 1 || c.grown > 1) && r.live(s.Id) {
			nodes = append(nodes, s.Node)
		}
	}
	return nodes
}
