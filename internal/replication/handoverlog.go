package replication

import (
	"log/slog"
	"sync"
)

// handOverCounts gathers the handovers of one beat for the log, since a host may make thousands at once.
type handOverCounts struct {
	mu     sync.Mutex
	groups map[handOverKind][]uint64
}

type handOverKind struct {
	to     string // the successor's node
	failed bool
}

func (c *handOverCounts) add(kind handOverKind, group uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.groups == nil {
		c.groups = map[handOverKind][]uint64{}
	}
	c.groups[kind] = append(c.groups[kind], group)
}

// log writes one line for each kind of handover since its last call.
func (c *handOverCounts) log(log *slog.Logger) {
	const mostNamed = 10
	c.mu.Lock()
	gathered := c.groups
	c.groups = nil
	c.mu.Unlock()
	for kind, groups := range gathered {
		details := []any{"to", kind.to, "count", len(groups), "first_groups", groups[:min(len(groups), mostNamed)]}
		if kind.failed {
			log.Warn("gave up handing the lead over", details...)
		} else {
			log.Info("handing the lead over", details...)
		}
	}
}
