package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// KeptJobs is how many jobs are remembered that have ended, and hold neither tables nor objects to delete.
const KeptJobs = 1000

// outlivingVersion is the cluster version from which a job outlives that list while a guard rests on it.
const outlivingVersion = 7

// Job returns a job's record by its number, or nil.
func (c *Catalog) Job(number uint64) *pb.JobRecord { return c.jobs[number] }

// JobNamed returns a job's record by the id that operators use, or nil.
func (c *Catalog) JobNamed(id string) *pb.JobRecord { return c.jobByID[id] }

// Jobs returns every job that is remembered, oldest first.
func (c *Catalog) Jobs() []*pb.JobRecord { return byNumber(c.jobs) }

func byNumber(jobs map[uint64]*pb.JobRecord) []*pb.JobRecord {
	return slices.SortedFunc(maps.Values(jobs), compareNumbers)
}

// Planned reports whether all of a job's tables and shards are in the catalog.
func Planned(job *pb.JobRecord) bool {
	return job.TablesWritten == job.Tables && job.ShardsWritten == job.Shards && !Rewinding(job)
}

// Begun reports whether a job has shards for the nodes to load. The rest of its plan may have yet to be written.
// A job that only verifies frees no shard until it is planned, so what it loaded sooner would take the room that the rest of its plan needs.
func Begun(job *pb.JobRecord) bool {
	return Planned(job) || job.ShardsWritten > 0 && !Rewinding(job) && !Verifies(job)
}

// Loaded reports whether each of a job's tables is published or has failed.
func Loaded(job *pb.JobRecord) bool {
	return Planned(job) && job.TablesDone+job.TablesFailed == job.Tables
}

// JobSpan returns the keys reserved for a job. Tables that it retried lie elsewhere.
func JobSpan(job *pb.JobRecord) keys.Span { return keys.TablesSpan(job.FirstTable, uint64(job.Tables)) }

// OpenShards counts a job's shards that are neither published nor damaged.
func (c *Catalog) OpenShards(job uint64) int { return c.open[job] }

// laterSpan returns the keys of a job's tables, retried ones included, and of all later tables.
func (c *Catalog) laterSpan(job *pb.JobRecord) keys.Span {
	return keys.TablesSpan(job.FirstTable, c.header.LastTable+1-job.FirstTable)
}

// TablesOf yields the tables that a job restores or has restored, in id order.
func (c *Catalog) TablesOf(job *pb.JobRecord) iter.Seq[*pb.TableRecord] {
	return func(yield func(*pb.TableRecord) bool) {
		c.tables.from(cmp.Or(job.Rewind.GetFirstTable(), job.FirstTable))(func(t *pb.TableRecord) bool { return t.Job != job.Number && t.Standby != job.Number || yield(t) })
	}
}

// SetAside yields a job's tables that have failed or are deferred, in id order. It costs no time in the others.
func (c *Catalog) SetAside(job *pb.JobRecord) iter.Seq[*pb.TableRecord] {
	return func(yield func(*pb.TableRecord) bool) {
		c.setAside.AscendGreaterOrEqual(job.FirstTable, func(id uint64) bool {
			t := c.Table(id)
			return t.Job != job.Number || yield(t)
		})
	}
}

// DroppedOrRenamed counts the tables that a job has restored and that no longer have the name that it gave them.
func (c *Catalog) DroppedOrRenamed(job *pb.JobRecord) int64 {
	gone := job.TablesDone + job.Rewind.GetTablesDone()
	for t := range c.TablesOf(job) {
		if t.State == pb.TableRecord_READY && (t.Version == 0 || t.Name == t.RestoredName) {
			gone--
		}
	}
	return gone
}

// Abandoned returns the tables that had failed when a job was cancelled. The slice never changes.
func (c *Catalog) Abandoned(job *pb.JobRecord) []*pb.TableRecord { return c.abandoned[job.Number] }

// Unpublished returns a job's tables that are restoring or have failed, and its unpublished shards.
func (c *Catalog) Unpublished(job *pb.JobRecord) (tables []*pb.TableRecord, shards []*pb.Shard) {
	for t := range c.TablesOf(job) {
		if unpublished(t) {
			tables = append(tables, t)
		}
	}
	return tables, slices.Collect(c.UnpublishedShards(job))
}

func unpublished(t *pb.TableRecord) bool {
	return t.State == pb.TableRecord_RESTORING || t.State == pb.TableRecord_FAILED
}

// UnpublishedShards yields a job's unpublished shards, in key order.
func (c *Catalog) UnpublishedShards(job *pb.JobRecord) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		for s := range c.ShardsIn(c.laterSpan(job)) {
			if s.Job == job.Number && !s.Published && !yield(s) {
				return
			}
		}
	}
}

func (c *Catalog) putJob(job *pb.JobRecord) {
	c.jobs[job.Number], c.jobByID[job.Id] = job, job
	switch {
	case job.Backup != nil:
		c.indexBackup(job)
	case job.Following != nil:
		c.indexStandby(job)
	case job.State == pb.JobRecord_RUNNING:
		c.unfinished[job.Number] = job
		c.restores.put(job)
	case c.unfinished[job.Number] != nil:
		delete(c.unfinished, job.Number)
		c.restores.delete(job)
	}
}

func (c *Catalog) running(number uint64) (*pb.JobRecord, error) {
	if job := c.unfinished[number]; job != nil && job.Cancelling == nil {
		return job, nil
	}
	return nil, fmt.Errorf("job %d is not running: %w", number, ErrStale)
}

func (c *Catalog) end(job *pb.JobRecord, state pb.JobRecord_State) {
	job.State, job.Held, job.EndedMs, job.EndedRevision = state, false, c.now, c.header.Revision
	c.putJob(job)
	c.forgetJobs()
}

// forgetJobs drops the records that ended longest ago, and abridges others. Ready tables and published shards may still bear their numbers.
func (c *Catalog) forgetJobs() {
	lastBackup := c.LastBackup()
	done := slices.DeleteFunc(c.Jobs(), func(job *pb.JobRecord) bool {
		holdsTables := job.Backup == nil && (job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED)
		return holdsTables || c.standbys[job.Number] != nil || c.lateMembers[job.Number] > 0 || c.backups[job.Number] != nil || job == lastBackup
	})
	slices.SortStableFunc(done, func(a, b *pb.JobRecord) int { return cmp.Compare(a.EndedRevision, b.EndedRevision) })
	forgotten := max(0, len(done)-KeptJobs)
	c.abridgeJobs(done[forgotten:])
	for _, job := range done[:forgotten] {
		switch {
		case c.header.Version < outlivingVersion:
			c.forget(job)
		case c.PromotionStands(job):
			job.Following.Owner = "" // the right to take over rests on the later jobs, which will be forgotten
		case !c.rotStands(job, lastBackup):
			c.forget(job)
		}
	}
}

func (c *Catalog) forget(job *pb.JobRecord) {
	c.keepMarks(job)
	delete(c.jobs, job.Number)
	delete(c.jobByID, job.Id)
	delete(c.abandoned, job.Number)
}

// finishJob ends a job that has nothing left to do. Only the catalog's own
// counts decide whether that is a success.
func (c *Catalog) finishJob(cmd *pb.FinishJob) error {
	job, err := c.running(cmd.Job)
	if err != nil {
		return err
	}
	if !Loaded(job) || c.Reporting(job) || Unchecked(job) {
		return fmt.Errorf("job %s has tables to load, check or report: %w", job.Id, ErrStale)
	}
	job.Outcome = cmd.Outcome
	if job.TablesFailed > 0 {
		c.end(job, pb.JobRecord_FAILED)
	} else {
		c.end(job, pb.JobRecord_SUCCEEDED)
	}
	return nil
}

func (c *Catalog) controlJob(cmd *pb.ControlJob) error {
	job := c.jobs[cmd.Job]
	switch {
	case job == nil || job.Following != nil:
		return fmt.Errorf("job %d: %w", cmd.Job, ErrStale)
	case job.State == pb.JobRecord_CANCELLED && cmd.Action == api.ControlJobRequest_ACTION_CANCEL:
		return nil
	case job.State == pb.JobRecord_SUCCEEDED && cmd.Action == api.ControlJobRequest_ACTION_RESUME:
		return nil
	case job.State == pb.JobRecord_SUCCEEDED:
		return fmt.Errorf("job %s has already succeeded", job.Id)
	case job.State == pb.JobRecord_CANCELLED && cmd.Action == api.ControlJobRequest_ACTION_LIMIT && c.lateMembers[job.Number] > 0 && c.Version() >= 5:
		// It still loads the shards that have no copy. Earlier versions refused this, and their logs must replay so.
	case job.State == pb.JobRecord_CANCELLED:
		return fmt.Errorf("job %s was cancelled; start a new one", job.Id)
	case job.Cancelling != nil && cmd.Action != api.ControlJobRequest_ACTION_CANCEL:
		return fmt.Errorf("job %s is being cancelled; start a new one", job.Id)
	}
	switch cmd.Action {
	case api.ControlJobRequest_ACTION_PAUSE:
		if job.State == pb.JobRecord_FAILED {
			return fmt.Errorf("job %s has failed; resume or cancel it", job.Id)
		}
		job.Held = true
	case api.ControlJobRequest_ACTION_RESUME:
		if err := c.CheckMayRun(job); err != nil {
			return err
		}
		if job.Backup != nil && job.State == pb.JobRecord_FAILED {
			if err := cmp.Or(CheckResumable(job), c.AdmitBackup(job.Backup.Request)); err != nil {
				return err
			}
		}
		if job.State, job.Held, job.EndedMs = pb.JobRecord_RUNNING, false, 0; Rewinding(job) {
			job.Rewind.Halted = false
		}
		c.putJob(job)
	case api.ControlJobRequest_ACTION_PREFER:
		if job.Backup != nil {
			return fmt.Errorf("job %s is a backup, and backups always yield to clients", job.Id)
		}
		job.Prefer = cmd.Prefer
	case api.ControlJobRequest_ACTION_LIMIT:
		job.RateLimit = cmd.RateLimit
	case api.ControlJobRequest_ACTION_CANCEL:
		if job.Backup != nil {
			c.cancelBackup(job)
		} else if job.Rewind.GetSwitch().GetStage() == pb.Switch_DOUBTFUL {
			return fmt.Errorf("job %s may have half changed some tables, which stay closed until it has compared them again; "+
				"`longshore job show %[1]s` says what that waits for, and --discard opens them as they are", job.Id)
		} else {
			c.cancel(job, cmd.InPieces)
		}
	default:
		return fmt.Errorf("unknown job action %v", cmd.Action)
	}
	return nil
}

func (c *Catalog) exempt(cmd *pb.Exempt) error {
	job, err := c.running(cmd.Job)
	if err == nil {
		addExempt(job, cmd.Node)
	}
	return err
}

func addExempt(job *pb.JobRecord, node string) {
	if !slices.Contains(job.ExemptNodes, node) {
		job.ExemptNodes = append(job.ExemptNodes, node)
	}
}

// Waiting reports whether a job is running or a table is being created.
func (c *Catalog) Waiting() bool { return len(c.unfinished) > 0 || c.OpenShards(0) > 0 }
