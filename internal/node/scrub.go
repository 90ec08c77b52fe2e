package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// The scrubber reads every stored file in the background, so that damage is found while the other
// replicas can still repair it. See journal/cluster/damage-at-rest.md.
const (
	scrubRate = 10e6 // bytes a second
	// scrubLeastRead is what a smaller read counts as, which bounds the operations a second on small files.
	scrubLeastRead = 32 << 10
	// scrubFileCost is what opening a file counts as, which bounds the processor time on small files.
	scrubFileCost = 128 << 10
	// It waits only once it owes scrubStep bytes, since waking up costs more than checking a small file.
	scrubStep = 1 << 20
	// The scrubber rests scrubRestFactor times as long as its reads take at scrubRate: between two files once that comes to
	// scrubLeastRest, and at least that long after a pass. Time spent yielding to other work does not count, or a restore would put checks off.
	scrubRestFactor = 9
	scrubLeastRest  = time.Minute
	// A node that starts needs its processors for its replicas first. So the scrubber waits this long for each, up to scrubLeastRest.
	scrubStartDelay = 30 * time.Millisecond
	// Files count up to so many times their cost while the node is short of CPU.
	scrubMostSlowdown = 8
)

// scrubKey is where the log database holds the number of the last file that the present pass has
// checked. A pass over a full disk takes days, so it must outlast a restart.
var scrubKey = []byte("nscrub")

type scrubber struct {
	engine *engine.Engine
	host   *replication.Host
	limit  *budget.Limit
	paced  int64 // bytes that it has been charged since its last rest
	owed   int64 // those of them that it has yet to wait for
	read   prometheus.Counter
	passes prometheus.Counter
}

func newScrubber(n *node) *scrubber {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("longshore_node_scrub_", n.server.Metrics()))
	limit := new(budget.Limit)
	limit.Set(scrubRate, false)
	return &scrubber{
		engine: n.engine, host: n.host, limit: limit,
		read:   with.NewCounter(prometheus.CounterOpts{Name: "read_bytes_total", Help: "Bytes that the background check has read."}),
		passes: with.NewCounter(prometheus.CounterOpts{Name: "passes_total", Help: "Completed background checks of all stored files."}),
	}
}

// scrub checks all stored files again and again, until the node closes.
func (n *node) scrub(s *scrubber) {
	for rest := min(time.Duration(len(n.host.Stored()))*scrubStartDelay, scrubLeastRest); parallel.Sleep(n.ctx, rest); {
		began := time.Now()
		if err := s.pass(n.ctx); err != nil && n.ctx.Err() == nil {
			n.log.Warn("the background check could not read some files", "error", err)
		}
		rest = max(scrubLeastRest, s.restDue())
		s.paced = 0
		n.log.Debug("a background check has ended", "seconds", time.Since(began).Seconds(), "rest_seconds", rest.Seconds())
	}
}

func (s *scrubber) restDue() time.Duration {
	return scrubRestFactor * time.Duration(float64(s.paced)/scrubRate*float64(time.Second))
}

// pass checks the files that exist now, from where the last pass was cut short, and then those that have come meanwhile.
// A file that cannot be read for a reason other than damage does not keep the others from being checked.
func (s *scrubber) pass(ctx context.Context) error {
	failure, last := s.engine.CheckLog(ctx, s.pace), s.position()
	for range 2 {
		files, err := s.engine.StoredFiles()
		if err != nil {
			return err
		}
		for _, file := range files {
			if file.Number <= last {
				continue
			}
			if err := s.check(ctx, file); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				failure = fmt.Errorf("file %d: %w", file.Number, err)
			}
			if err := s.setPosition(file.Number); err != nil {
				return err
			}
			last = file.Number
		}
	}
	if failure == nil {
		s.passes.Inc()
	}
	return errors.Join(failure, s.setPosition(0))
}

// check reads one file, after any rest that is due.
func (s *scrubber) check(ctx context.Context, file engine.StoredFile) error {
	if rest := s.restDue(); rest >= scrubLeastRest {
		if s.paced = 0; !parallel.Sleep(ctx, rest) {
			return ctx.Err()
		}
	}
	s.charge(scrubFileCost)
	s.owed += scrubFileCost * int64(min(s.host.Slowdown(), scrubMostSlowdown)-1)
	return s.engine.CheckFile(ctx, file, s.pace)
}

func (s *scrubber) pace(ctx context.Context, bytes int) error {
	s.read.Add(float64(bytes))
	if s.charge(int64(max(bytes, scrubLeastRead))); s.owed >= scrubStep {
		owed := s.owed
		s.owed = 0
		if err := s.limit.Wait(ctx, owed); err != nil {
			return err
		}
	}
	s.engine.AwaitUndo(ctx)
	return s.engine.Budget().Wait(budget.WithClass(ctx, budget.Idle), int64(bytes))
}

func (s *scrubber) charge(bytes int64) { s.paced, s.owed = s.paced+bytes, s.owed+bytes }

// position returns 0 if none is stored or it cannot be read, which only makes the pass start over.
func (s *scrubber) position() (number uint64) {
	if value, closer, err := s.engine.LogDB().Get(scrubKey); err == nil {
		defer closer.Close()
		_, _ = binary.Decode(value, binary.BigEndian, &number)
	}
	return number
}

func (s *scrubber) setPosition(number uint64) error {
	return s.engine.LogDB().Set(scrubKey, binary.BigEndian.AppendUint64(nil, number), pebble.NoSync)
}
