package backupjob

import (
	"cmp"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// rateWindow is the time over which the rate that is shown is measured.
	rateWindow = 3 * time.Second
	// The time left goes by the last steadyShare of the time at one pace, up to memory. That
	// leaves out the start, when tiny tables go first and uploads are still widening.
	steadyShare = 0.7
	memory      = 30 * time.Second
	// In seconds: the last node ends about lastNode after the mean one, and then the manifest is written.
	lastNode = 0.4
	manifest = 0.35
)

// Tally counts the progress of one cut's copying.
type Tally struct {
	Notes
	tables  map[uint64]int // pieces left, by table
	shards  map[uint64]int // and by shard
	pieces  []*Held
	sent    []int64 // by piece, in the copy under way
	kept    int64   // bytes taken over from the parent point
	samples []sample
	steady  time.Time // since when bytes have flowed, under one limit
	limit   int64
}

type sample struct {
	at time.Time
	// Of the bytes that have been dealt with, stored ones were uploaded, and the rest kept from the parent point.
	dealt, stored int64
}

// NewTally returns a tally with nothing done.
func NewTally(held []*Held) *Tally {
	t := &Tally{pieces: held, sent: make([]int64, len(held)), tables: map[uint64]int{}, shards: map[uint64]int{}}
	t.Traffic = &api.Traffic{}
	for _, piece := range held {
		t.BytesLeft += piece.Bytes
		t.shards[piece.Shard]++
		for _, table := range piece.Tables {
			t.tables[table.Id]++
		}
	}
	return t
}

// Count adds a copy's traffic.
func (t *Tally) Count(piece int64, more *api.Traffic) {
	t.CountBatch(more)
	t.set(piece, t.sent[piece]+more.GetStoreBytes())
}

// CountBatch adds the traffic of a batch.
func (t *Tally) CountBatch(more *api.Traffic) {
	t.Traffic.StoreBytes += more.GetStoreBytes()
	t.Traffic.Requests += more.GetRequests()
	t.Traffic.Retries += more.GetRetries()
	t.Traffic.Throttled += more.GetThrottled()
}

// Keep counts bytes that a copy has taken over from the parent point.
func (t *Tally) Keep(piece, bytes int64) {
	t.kept += bytes
	t.set(piece, t.sent[piece]+bytes)
}

// Reset forgets what earlier copies of a piece have sent.
func (t *Tally) Reset(piece int64) { t.set(piece, 0) }

func (t *Tally) set(piece, sent int64) {
	estimate := t.pieces[piece].Bytes
	t.BytesDone += sent - t.sent[piece]
	t.BytesLeft += max(0, estimate-sent) - max(0, estimate-t.sent[piece])
	t.sent[piece] = sent
}

// Finish counts a piece as done.
func (t *Tally) Finish(number int64, copied []*pb.CopiedTable) {
	piece, size := t.pieces[number], int64(0)
	for _, table := range copied {
		for _, f := range table.Files {
			t.Files, size = t.Files+1, size+f.File.Size
		}
	}
	t.set(number, size)
	t.BytesLeft -= max(0, piece.Bytes-size)
	if t.shards[piece.Shard]--; t.shards[piece.Shard] == 0 {
		t.Shards++
	}
	for _, table := range piece.Tables {
		if t.tables[table.Id]--; t.tables[table.Id] == 0 {
			t.Tables++
		}
	}
}

// Measure updates the rate and the time left, given the job's rate limit. Call it a few times a second.
func (t *Tally) Measure(now time.Time, limit int64) {
	t.samples = append(t.samples, sample{now, t.Traffic.StoreBytes + t.kept, t.Traffic.StoreBytes})
	t.samples = t.samples[t.before(memory):]
	var pace float64
	if pace, t.Rate = t.ratesOver(rateWindow); pace == 0 || limit != t.limit {
		t.steady, t.limit = now, limit
	}
	span := max(time.Duration(steadyShare*float64(now.Sub(t.steady))), time.Second)
	steady, _ := t.ratesOver(span)
	recent, _ := t.ratesOver(min(rateWindow, span))
	if now.Sub(t.samples[0].at) < rateWindow {
		t.SecondsLeft = -1 // the first bytes do not show how much a point will keep
	} else if rate := cmp.Or(steady, pace); rate > 0 {
		t.SecondsLeft = schedule.Credible(float64(t.BytesLeft)/rate+lastNode+manifest, t.BytesLeft, recent)
	}
	if t.BytesLeft == 0 {
		t.SecondsLeft = manifest
	}
}

// before returns the index of the newest sample that is span older than the last, or else 0.
func (t *Tally) before(span time.Duration) int {
	from := t.samples[len(t.samples)-1].at.Add(-span)
	return max(0, slices.IndexFunc(t.samples, func(s sample) bool { return s.at.After(from) })-1)
}

// ratesOver returns the bytes a second that were dealt with, and that were stored.
func (t *Tally) ratesOver(span time.Duration) (dealt, stored float64) {
	from, to := t.samples[t.before(span)], t.samples[len(t.samples)-1]
	seconds := to.at.Sub(from.at).Seconds()
	if seconds <= 0 {
		return 0, 0
	}
	return float64(to.dealt-from.dealt) / seconds, float64(to.stored-from.stored) / seconds
}
