package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// A freeze stops clients' writes to the whole cluster, so that its next backup has all that it has acknowledged. The header counts
// freezes and unfreezes, and nodes refuse writes while the highest count that they know is odd. So it costs nothing for each shard.
// Meanwhile the catalog lets no table be created, dropped, renamed or opened.

// ErrFrozen refuses a change to the tables of a frozen cluster.
var ErrFrozen = errors.New("the cluster is frozen, so its tables cannot change; `longshore unfreeze` allows that again")

// Freezes returns the count of freezes and unfreezes.
func (c *Catalog) Freezes() uint64 { return c.header.Freezes }

// Frozen reports whether an operator has frozen the cluster. Some nodes may have yet to hear of it.
func (c *Catalog) Frozen() bool { return c.header.Freezes%2 == 1 }

// FrozenSince returns the Unix time, in milliseconds, from which no write can have been acknowledged, or zero.
func (c *Catalog) FrozenSince() int64 { return c.header.FrozenMs }

func (c *Catalog) setFrozen(cmd *pb.SetFrozen) error {
	if cmd.Frozen {
		for _, job := range slices.Concat(c.Running(), c.RunningStandbys()) {
			if c.opensTables(job) {
				return fmt.Errorf("job %s has yet to open its tables, which a frozen cluster cannot do; wait for it, or cancel it", job.Id)
			}
		}
	}
	count := max(c.header.Freezes, cmd.Stored)
	if frozen := count%2 == 1; frozen != cmd.Frozen {
		count++
	}
	c.countFreezes(count)
	return nil
}

func (c *Catalog) countFreezes(count uint64) {
	if h := c.header; count != h.Freezes {
		h.Freezes, h.FrozenMs, h.FreezeRevision, h.FrozenBackup = count, 0, h.Revision, nil
	}
}

// CheckMayRun returns ErrFrozen if the cluster is frozen, and a restore or standby would open a table.
func (c *Catalog) CheckMayRun(job *pb.JobRecord) error {
	if c.Frozen() && c.opensTables(job) {
		return ErrFrozen
	}
	return nil
}

// opensTables reports whether a restore or standby would still open a table if it ran.
func (c *Catalog) opensTables(job *pb.JobRecord) bool {
	if f := job.Following; f != nil {
		return f.Stage == pb.Following_CATCHING_UP || f.Stage == pb.Following_OPENING
	}
	return job.Request != nil && !Verifies(job) && job.Standby == 0 && (job.TablesDone < job.Tables || c.Reporting(job) || Rewinding(job))
}

func (c *Catalog) confirmFreeze(count uint64) error {
	if count != c.header.Freezes || !c.Frozen() {
		return fmt.Errorf("confirming a freeze: %w", ErrStale)
	}
	c.header.FrozenMs = cmp.Or(c.header.FrozenMs, c.now)
	return nil
}
