package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standby keeps the tables of one recovery point hidden, and moves from point to point until it is promoted. It has no shards
// of its own. It starts a restore, a load, of the tables that it lacks, and those stay hidden when that job reports them.
// One command then makes a point the standby's: it renames tables, discards those that the point lacks, and commits a patch
// for the others (patches.go).
//
// These hold between any two commands:
//
//  1. No client can use a standby's table, once it is ready: none has been told its id, or it has been fenced (adopt.go).
//     So it needs no fence before it is renamed or discarded.
//  2. Its tables up to Following.LastTable are exactly those of its point, less any that an operator has dropped. They hold their names.
//     Each has that point's pairs once the committed patch is written, unless it is in doubt.
//  3. Its later tables belong to no point yet. One whose name was taken is staged, and has none.
//  4. No table opens before the stage OPENING. From then on no patch is open, and no point is applied.

// Standbys returns the standbys that run or have hidden tables, oldest first.
func (c *Catalog) Standbys() []*pb.JobRecord { return byNumber(c.standbys) }

// RunningStandbys returns the standbys that have not ended, oldest first.
func (c *Catalog) RunningStandbys() []*pb.JobRecord {
	return slices.DeleteFunc(c.Standbys(), func(job *pb.JobRecord) bool { return job.State != pb.JobRecord_RUNNING })
}

// Loads returns those of a standby's restores that have not ended or have failed, oldest first.
func (c *Catalog) Loads(standby *pb.JobRecord) (loads []*pb.JobRecord) {
	for _, job := range c.jobs {
		if job.Standby == standby.Number && (job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED) {
			loads = append(loads, job)
		}
	}
	slices.SortFunc(loads, compareNumbers)
	return loads
}

// UnfinishedLoad returns the load of a standby that has tables to load, remove or report, or nil. There is one at most.
func (c *Catalog) UnfinishedLoad(standby *pb.JobRecord) *pb.JobRecord {
	for _, job := range c.jobs {
		loads := job.State != pb.JobRecord_CANCELLED && (job.TablesDone < job.Tables || job.Cancelling != nil)
		if job.Standby == standby.Number && (loads || c.Reporting(job)) {
			return job
		}
	}
	return nil
}

// TakesOver reports whether a standby's promotion makes the cluster the owner of its repository. That takes all the
// tables under their own names, since the cluster's points are to stand in for the source's.
func TakesOver(standby *pb.JobRecord) bool {
	return !standby.Following.Rehearsal && hasAllTables(standby)
}

func hasAllTables(standby *pb.JobRecord) bool {
	r := standby.Request
	return len(r.Tables)+len(r.Exclude) == 0 && r.Prefix == ""
}

// Promoted reports whether a standby has begun to open its tables.
func Promoted(standby *pb.JobRecord) bool {
	stage := standby.Following.Stage
	return stage == pb.Following_OPENING || stage == pb.Following_DONE && standby.State != pb.JobRecord_CANCELLED
}

// ShareURL reports whether two restores read a location in common.
func ShareURL(a, b *pb.JobRecord) bool {
	return slices.ContainsFunc(a.URLs(), func(url string) bool { return slices.Contains(b.URLs(), url) })
}

// tookThePlaceOf reports whether a standby is known to have taken the place of the tables that an earlier one had opened.
func tookThePlaceOf(job, earlier *pb.JobRecord) bool {
	return job.Number > earlier.Number && job.Following.GetPoints() > 0 && hasAllTables(job) &&
		(ShareURL(job, earlier) || Replaces(job) && job.Following.Source == earlier.Following.Source)
}

// PromotionStands reports whether a job has put the cluster in its source's place, and no standby has taken the place of its tables since.
func (c *Catalog) PromotionStands(job *pb.JobRecord) bool {
	if job.Following == nil || !Promoted(job) || !TakesOver(job) {
		return false
	}
	for _, later := range c.jobs {
		if tookThePlaceOf(later, job) {
			return false
		}
	}
	return true
}

// forgetPromotions takes from some promoted standbys the right to take their repositories over. That is for the tables which they opened,
// on the disks that they had then.
func (c *Catalog) forgetPromotions(which func(*pb.JobRecord) bool) {
	for _, job := range c.jobs {
		if job.Following != nil && Promoted(job) && which(job) {
			job.Following.Owner = ""
		}
	}
}

func (c *Catalog) indexStandby(job *pb.JobRecord) {
	if c.standbys[job.Number] = job; job.State != pb.JobRecord_RUNNING && job.Following.Stage == pb.Following_DONE {
		delete(c.standbys, job.Number)
	}
}

// Refused reports whether a job has ended without a change: a standby for the sake of unsaved writes, or a replacement for lack of room.
// Its id is free again. job may be nil.
func Refused(job *pb.JobRecord) bool {
	refused := job.GetFollowing().GetRefusal() != "" || job.GetRewind().GetRefusal() != "" && !hasReplaced(job)
	return refused && job.State != pb.JobRecord_RUNNING
}

func (c *Catalog) openStandby(job *pb.JobRecord) error {
	if earlier := c.jobByID[job.Id]; Refused(earlier) {
		c.forget(earlier)
	} else if earlier != nil {
		return fmt.Errorf("opening a standby: %w", ErrStale)
	}
	if c.number(job); Replaces(job) {
		job.FirstTable, job.Following.Adopting = 0, true
	}
	c.putJob(job)
	return nil
}

// follows reports whether a standby may load tables and apply points. job may be nil.
func follows(job *pb.JobRecord) bool {
	return job != nil && job.State == pb.JobRecord_RUNNING && job.Following.Stage <= pb.Following_CATCHING_UP
}

// admitLoad lets a restore open for a standby, under the standby's controls. It forgets the loads that have ended, since
// a point a minute would otherwise push all other jobs out of the list. The last stays, for a new leader to release its hold.
func (c *Catalog) admitLoad(load *pb.JobRecord) error {
	standby := c.standbys[load.Standby]
	if !follows(standby) || c.UnfinishedLoad(standby) != nil {
		return fmt.Errorf("opening a load for job %d: %w", load.Standby, ErrStale)
	}
	load.Held, load.RateLimit, load.Prefer = standby.Held, standby.RateLimit, standby.Prefer
	for _, job := range c.Loads(standby) {
		if c.lateMembers[job.Number] == 0 { // it only waits for the cluster to be balanced, as the new one will
			c.end(job, pb.JobRecord_CANCELLED)
		}
	}
	ended := slices.DeleteFunc(c.Jobs(), func(job *pb.JobRecord) bool {
		return job.Standby != standby.Number || job.State == pb.JobRecord_RUNNING || c.lateMembers[job.Number] > 0 || c.Reporting(job)
	})
	for _, job := range ended[:max(0, len(ended)-1)] {
		c.forget(job)
	}
	return nil
}

func (c *Catalog) stepStandby(cmd *pb.StepStandby) error {
	job := c.jobs[cmd.Job]
	stale := fmt.Errorf("a step of standby %d: %w", cmd.Job, ErrStale)
	if job.GetFollowing() == nil {
		return stale
	}
	f, running := job.Following, job.State == pb.JobRecord_RUNNING
	switch step := cmd.Step.(type) {
	case *pb.StepStandby_Control:
		return c.controlStandby(job, step.Control)
	case *pb.StepStandby_Apply:
		if c.atRest(job) && step.Apply.Patch == f.Patch && (f.Patch != 0 || f.Doubt == "") {
			return c.applyPoint(job, step.Apply)
		}
	case *pb.StepStandby_BeginPatch:
		if c.atRest(job) {
			f.Patch = c.header.Revision
			return nil
		}
	case *pb.StepStandby_ClosePatch:
		if Patching(job) && step.ClosePatch == f.Patch {
			f.Patch, f.Files = 0, nil
			return nil
		}
	case *pb.StepStandby_LosePatch:
		if Patching(job) && step.LosePatch == f.Patch {
			c.losePatch(job)
			return nil
		}
	case *pb.StepStandby_ReadBack:
		if c.atRest(job) && step.ReadBack.Points == f.Points && f.Doubt == "" {
			c.noteReadBack(job, step.ReadBack)
			return nil
		}
	case *pb.StepStandby_CaughtUp:
		f.CaughtUp = true
		return nil
	case *pb.StepStandby_Owner:
		if follows(job) || step.Owner == "" {
			f.Owner, f.TookOver = step.Owner, f.TookOver && step.Owner == ""
			return nil
		}
	case *pb.StepStandby_Adopt:
		if follows(job) && f.Adopting {
			c.adoptTables(job, step.Adopt.Ids)
			return nil
		}
	case *pb.StepStandby_Adopted:
		f.Adopting = false
		return nil
	case *pb.StepStandby_Refuse:
		if follows(job) && f.Adopting {
			f.Refusal = step.Refuse
			c.beginEnd(job, pb.Following_DISCARDING)
			return nil
		}
	case *pb.StepStandby_Ruined:
		for _, id := range step.Ruined.Ids {
			c.doubt(c.Table(id), pb.Doubt_DOUBT_RELOAD, "one of its shards has no whole copy")
		}
		return nil
	case *pb.StepStandby_Copies:
		f.Copies = step.Copies
		return nil
	case *pb.StepStandby_Disputed:
		f.Disputed = step.Disputed
		return nil
	case *pb.StepStandby_TookOver:
		f.TookOver, f.Owner, f.Claimed = true, "", step.TookOver
		return nil
	case *pb.StepStandby_Open:
		if running && f.Stage == pb.Following_CATCHING_UP && step.Open == f.Promotions && !Patching(job) && f.Doubt == "" {
			c.beginEnd(job, pb.Following_OPENING)
			return nil
		}
	case *pb.StepStandby_NextPiece:
		if running && (f.Stage == pb.Following_OPENING || f.Stage == pb.Following_DISCARDING) && !c.Removing(job) {
			c.nextPiece(job)
			return nil
		}
	case *pb.StepStandby_Succeed:
		if running && f.Stage == pb.Following_DONE {
			f.NodesBehind = cmd.NodesBehind
			if c.end(job, pb.JobRecord_SUCCEEDED); cmd.PastBounds != "" {
				job.Outcome = &pb.Outcome{PastBounds: cmd.PastBounds}
			}
			return nil
		}
	}
	return stale
}

// applyPoint changes all that it is to change, or nothing. It trusts only the catalog's own sums to show that the point is whole.
func (c *Catalog) applyPoint(job *pb.JobRecord, cmd *pb.ApplyPoint) error {
	leaves := map[uint64]bool{}
	for _, id := range cmd.Leaving {
		leaves[id] = true
	}
	patches := map[uint64]*pb.PatchedTable{}
	for _, p := range cmd.Patched {
		patches[p.Id] = p
	}
	var leaving, named, patched []*pb.TableRecord
	count, stored, sum := int64(0), int64(0), &pb.Totals{}
	for t := range c.TablesOf(job) {
		switch {
		case t.State != pb.TableRecord_READY: // an operator is dropping it
			continue
		case leaves[t.Id]:
			leaving = append(leaving, t)
			continue
		case t.Doubt != pb.Doubt_DOUBT_NONE && !patches[t.Id].GetCompared():
			return fmt.Errorf("table %q of job %s is in doubt: %w", t.Name, job.Id, ErrStale)
		case patches[t.Id] != nil:
			t = patchedTable(t, patches[t.Id])
			patched = append(patched, t)
		}
		if t.Staged || cmd.Renamed[t.Id] != "" {
			named = append(named, t)
		}
		count, stored = count+1, stored+t.StoredBytes
		sum.Add(t.Totals())
	}
	if count != cmd.Tables || !sum.Equal(cmd.Totals) {
		return fmt.Errorf("the tables of job %s do not add up to point %s: %w", job.Id, cmd.Point, ErrStale)
	}
	for _, t := range named {
		text := cmp.Or(cmd.Renamed[t.Id], t.Name)
		if holder := c.Named(text); holder == nil {
			if err := c.CheckUnclaimed(text); err != nil {
				return err
			}
		} else if holder.State != pb.TableRecord_READY || !leaves[holder.Id] && cmd.Renamed[holder.Id] == "" {
			return fmt.Errorf("point %s has a table named %q, and so has this cluster; rename or drop that one", cmd.Point, text)
		}
	}

	c.discard(leaving)
	for _, t := range patched {
		c.putTable(t)
		c.tableChanged(t)
	}
	for _, t := range named {
		c.releaseNames(t)
		c.tableChanged(t)
	}
	for _, t := range named {
		t = proto.CloneOf(t)
		t.Staged, t.Name = false, cmp.Or(cmd.Renamed[t.Id], t.Name)
		c.addTable(t)
	}
	if len(named) > 0 {
		c.header.NamesRevision = c.header.Revision
	}
	if len(cmd.Renamed) > 0 {
		c.header.Renames++
	}
	if job.Following.Points == 0 && job.Request.Prefix == "" { // its tables may stand in for those of an earlier promotion
		c.forgetPromotions(func(earlier *pb.JobRecord) bool { // earlier versions forgot all, and their logs must replay so
			return c.Version() < 7 || Replaces(job) || ShareURL(job, earlier) || job.Following.Source == earlier.Following.Source
		})
	}
	commitPatch(job, cmd)
	job.Point, job.Digest, job.Selection = cmd.Point, cmd.Digest, cmd.Selection
	job.Tables, job.TablesWritten, job.Bytes, job.Verified = count, count, stored, sum
	f := job.Following
	f.Frozen, f.Scope, job.BackupLacks = cmd.Frozen, cmd.Scope, cmd.Lacks
	f.Points, f.LastTable, f.CaughtUp = f.Points+1, c.header.LastTable, f.CaughtUp || f.Points > 0
	return nil
}

// discard deletes tables of a standby, and frees their data.
func (c *Catalog) discard(tables []*pb.TableRecord) {
	for _, t := range tables {
		c.uncount(t)
		c.deleteTable(t)
	}
	c.freeTables(tables)
}

func (c *Catalog) controlStandby(job *pb.JobRecord, r *api.ControlJobRequest) error {
	f := job.Following
	promote, cancel := r.Action == api.ControlJobRequest_ACTION_PROMOTE, r.Action == api.ControlJobRequest_ACTION_CANCEL
	opened := Promoted(job)
	switch later := c.laterStandby(job); {
	case opened && promote && job.State == pb.JobRecord_SUCCEEDED && later != nil:
		return fmt.Errorf("job %s was promoted earlier, and nothing was done now; the cluster has since had the standby %s, so promote that", job.Id, later.Id)
	case opened && promote && job.State == pb.JobRecord_SUCCEEDED && c.DroppedOrRenamed(job) > 0:
		return fmt.Errorf("job %s was promoted earlier, and nothing was done now; some of its tables have since been dropped or renamed, or replaced", job.Id)
	case opened && promote && r.Rehearsal == f.Rehearsal && (r.Now || !f.Now), !opened && f.Stage > pb.Following_OPENING && cancel:
		return nil
	case opened:
		return fmt.Errorf("job %s has been promoted, by `job promote%s`, which cannot be changed or undone", job.Id, promotionFlags(f))
	case f.Stage > pb.Following_OPENING:
		return fmt.Errorf("job %s was cancelled with --discard, or has given its tables back; start a new one", job.Id)
	case promote && c.Frozen() && (!Replaces(job) || r.Rehearsal || !hasAllTables(job)): // the end of a freeze opens every table to writes
		return ErrFrozen
	case promote && r.Now && job.Point == "":
		return fmt.Errorf("job %s has not loaded a whole point yet, so it has none to open now; promote it without --now", job.Id)
	case promote && r.Now && f.Doubt != "" && !r.Force:
		return fmt.Errorf("job %s has no whole point to open now, as %s; promote it without --now, which compares its tables with the repository's, "+
			"or if that is lost, add --force to open them as they are", job.Id, f.Doubt)
	case promote:
		job.State, job.Held, job.EndedMs = pb.JobRecord_RUNNING, false, 0
		f.FromCopy, f.AwaitsFreeze = r.FromCopy, r.Frozen
		if f.Stage, f.Now, f.Rehearsal, f.Promotions = pb.Following_CATCHING_UP, r.Now, r.Rehearsal, f.Promotions+1; r.Force && !Patching(job) {
			c.beginEnd(job, pb.Following_OPENING)
		}
		c.controlLoads(job, &pb.ControlJob{Action: api.ControlJobRequest_ACTION_RESUME})
	case cancel && (r.Discard || Replaces(job) && f.Points == 0):
		job.State, job.Held, job.EndedMs, f.LastTable = pb.JobRecord_RUNNING, false, 0, 0
		c.beginEnd(job, pb.Following_DISCARDING)
	case cancel:
		c.cancelLoads(job)
		if f.Stage = pb.Following_FOLLOWING; job.State == pb.JobRecord_RUNNING {
			c.end(job, pb.JobRecord_CANCELLED)
		}
	default:
		return c.steerStandby(job, r)
	}
	return nil
}

// laterStandby returns the last standby, if that began after a job and may have taken the place of its tables.
func (c *Catalog) laterStandby(job *pb.JobRecord) (last *pb.JobRecord) {
	for _, other := range c.jobs {
		if other.Following != nil && other.Request.Prefix == job.Request.Prefix && !Refused(other) && other.Number > max(job.Number, last.GetNumber()) {
			last = other
		}
	}
	return last
}

func promotionFlags(f *pb.Following) (flags string) {
	if f.Now {
		flags += " --now"
	}
	if f.Rehearsal {
		flags += " --rehearsal"
	}
	return flags
}

// steerStandby carries out a command that means the same for a standby as for its loads.
func (c *Catalog) steerStandby(job *pb.JobRecord, r *api.ControlJobRequest) error {
	switch {
	case r.Action == api.ControlJobRequest_ACTION_RESUME:
		if f := job.Following; job.State == pb.JobRecord_RUNNING && !job.Held && f.Disputed != "" { // it has paused by itself
			f.Owner, f.Disputed = f.Disputed, ""
		}
		job.State, job.Held, job.EndedMs = pb.JobRecord_RUNNING, false, 0
	case job.State == pb.JobRecord_CANCELLED:
		return fmt.Errorf("job %s was cancelled; resume it first", job.Id)
	case r.Action == api.ControlJobRequest_ACTION_PAUSE:
		job.Held = true
	case r.Action == api.ControlJobRequest_ACTION_LIMIT:
		job.RateLimit = r.RateLimit
	case r.Action == api.ControlJobRequest_ACTION_PREFER:
		job.Prefer = r.Prefer
	default:
		return fmt.Errorf("job %s is a standby, which opens all its tables at once", job.Id)
	}
	c.controlLoads(job, &pb.ControlJob{Action: r.Action, RateLimit: r.RateLimit, Prefer: r.Prefer})
	return nil
}

func (c *Catalog) controlLoads(standby *pb.JobRecord, cmd *pb.ControlJob) {
	for _, load := range c.Loads(standby) {
		if cmd.Job = load.Number; load.State == pb.JobRecord_RUNNING {
			_ = c.controlJob(cmd) // only one that is being cancelled refuses
		}
	}
}

// cancelLoads cancels the loads whose tables belong to no point. Those of an applied point go on to make their third copies.
func (c *Catalog) cancelLoads(standby *pb.JobRecord) {
	for _, load := range c.Loads(standby) {
		if load.FirstTable > standby.Following.LastTable {
			c.cancel(load, true)
		}
	}
}

// Removing reports whether one of a standby's loads is still being cancelled.
func (c *Catalog) Removing(standby *pb.JobRecord) bool {
	return slices.ContainsFunc(c.Loads(standby), func(load *pb.JobRecord) bool { return load.Cancelling != nil })
}

func (c *Catalog) beginEnd(job *pb.JobRecord, stage pb.Following_Stage) {
	c.cancelLoads(job)
	f := job.Following
	f.Stage, f.NextTable, f.Patch, f.Files = stage, job.FirstTable, 0, nil
	job.Verified = &pb.Totals{}                      // of the tables that open
	if stage == pb.Following_OPENING && c.Frozen() { // which only a standby that replaces tables can be
		c.countFreezes(c.header.Freezes + 1)
	}
}

// nextPiece opens the next of a standby's tables that belong to its point, and discards the next that do not.
func (c *Catalog) nextPiece(job *pb.JobRecord) {
	f := job.Following
	tables := firstOf(c.tables.from(f.NextTable), cancelRecords)
	var discarded []*pb.TableRecord
	for _, t := range tables {
		switch f.NextTable = t.Id + 1; {
		case t.Standby != job.Number:
		case t.State == pb.TableRecord_DROPPING || adopted(job, t):
			c.editTable(t, func(t *pb.TableRecord) { t.Standby, t.Doubt = 0, pb.Doubt_DOUBT_NONE })
		case t.Id > f.LastTable:
			discarded = append(discarded, t)
		default:
			c.editTable(t, func(t *pb.TableRecord) {
				if t.LoadedPoint == "" && c.Version() >= adoptedGetNewIDs { // no scan of its former pairs may go on
					t.ShownId = c.newShownID()
				}
				t.Job, t.Standby, t.SourceId, t.LoadedPoint, t.Doubt, t.OpenedMs = job.Number, 0, 0, "", pb.Doubt_DOUBT_NONE, c.now
				raiseVersion(t, c.header.Revision) // above that of every patch
				t.RestoredName = t.Name
			})
			job.TablesDone++
			job.Verified.Add(t.Totals())
		}
	}
	if c.discard(discarded); len(tables) == cancelRecords {
		return
	}
	discarding := f.Stage == pb.Following_DISCARDING
	if f.Stage, job.LoadedMs = pb.Following_DONE, c.now; discarding {
		c.end(job, pb.JobRecord_CANCELLED)
	}
}
