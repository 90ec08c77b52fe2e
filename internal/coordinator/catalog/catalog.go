// Package catalog is the cluster's replicated state: its nodes, tables, shards
// and jobs. It is a deterministic state machine with no I/O and no clock.
// Every command names the ids that it expects and is checked when applied, so
// a repeated, late or stale one changes nothing.
//
// Invariants:
//  1. Shards do not overlap, and a ready table lies wholly in published shards.
//  2. A name belongs to at most one table, and at most one other is staged to take it.
//  3. Table, shard, replica and job ids are never reused.
//  4. Table and shard records are never changed in place, so a reader may keep
//     one. Node and job records are, and must be read under the owner's lock.
//
// An operator's command has a token, under which the catalog records the first try that is applied or refused.
// Every other try is void.
//
// A table is published when its shards serve and their sums equal the backup's (load.go), and is readable only
// after a second record, once two replicas of each shard have stored that (report.go). A replacement fences the
// old tables and then moves the names in one record (replace.go), or patches them in place (rewind.go). One record
// makes a staged point a standby's (patches.go).
//
// A Catalog is not safe for concurrent use.
//
// Its tests are in package simulation, which runs it together with the packages
// that write its commands, and in package coordinator.
package catalog

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/base/idmap"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// Copies is the number of replicas of every shard.
const Copies = plan.Copies

var (
	// ErrStale refuses a command that was decided on an older state.
	ErrStale = errors.New("the catalog has changed")
	// ErrBusy refuses a command that can succeed once other work has finished.
	ErrBusy = errors.New("the catalog is busy")
	// ErrNoTable refuses a change to a table that does not exist.
	ErrNoTable = errors.New("no such table")
	// ErrNameTaken refuses a name that a table has. Clients of the sixth release look for its text.
	ErrNameTaken = errors.New("already exists")
	// ErrRestoring refuses a change to a table or name that a job has yet to finish with.
	ErrRestoring = errors.New("wait for the job or cancel it")
	// ErrTooFewNodes refuses a shard that has not been given all its nodes.
	ErrTooFewNodes = errors.New("`longshore nodes` shows which are down")
)

// Watcher hears of changes while they are applied. It must not call back.
type Watcher interface {
	// ShardChanged gives a shard's old and new records. One of them may be nil.
	ShardChanged(before, after *pb.Shard)
	NodeChanged(name string)
}

// Catalog is the state. The zero value is not usable; call New.
type Catalog struct {
	header *pb.Header
	nodes  map[string]*pb.NodeRecord
	jobs   map[uint64]*pb.JobRecord
	tables idTree[pb.TableRecord]
	shards shardTree
	// abandoned holds, by job, the tables that had failed when it was cancelled.
	abandoned map[uint64][]*pb.TableRecord
	// unreported is by last table. Its units do not overlap, and its records never change.
	unreported idTree[pb.Unreported]
	unopened   unopenedNames

	// Indexes, rebuilt from the records above.
	nodeList    []*pb.NodeRecord // by name
	names       *btree.BTreeG[name]
	setAside    *btree.BTreeG[uint64] // the ids of the tables that have failed or are deferred
	reserved    map[string]uint64     // the id of the staged table that reserves each name
	shardByID   idmap.Map[pb.Shard]
	jobByID     map[string]*pb.JobRecord
	holdings    map[string]*Holding
	late        lateIndex
	lateMembers map[uint64]int           // by job
	open        map[uint64]int           // by job: shards that are neither published nor damaged
	unsealed    map[uint64]int           // by table: its pieces that are not sealed
	unfinished  map[uint64]*pb.JobRecord // restores
	restores    restoreIndex             // of unfinished
	backups     map[uint64]*pb.JobRecord // those with work left
	standbys    map[uint64]*pb.JobRecord // those that run, or have hidden tables

	unreportedSums map[uint64]UnreportedSum // by job

	shardReads    atomic.Int64
	shardRewrites int64

	unconfirmed int // shards

	unlisted []unwritten // only in a layout

	followed map[uint64]*followedCommand // by token

	watcher      Watcher
	tableWatcher func(name string)
	baselines    []*Baseline
	now          int64 // the time of the batch being applied
}

type name struct {
	text  string
	table uint64
}

// New returns an empty catalog.
func New() *Catalog {
	return &Catalog{
		header:      &pb.Header{},
		nodes:       map[string]*pb.NodeRecord{},
		jobs:        map[uint64]*pb.JobRecord{},
		tables:      newIDTree[pb.TableRecord](),
		shards:      newShardTree(),
		names:       btree.NewG(treeDegree, func(a, b name) bool { return strings.Compare(a.text, b.text) < 0 }),
		setAside:    btree.NewOrderedG[uint64](treeDegree),
		abandoned:   map[uint64][]*pb.TableRecord{},
		reserved:    map[string]uint64{},
		jobByID:     map[string]*pb.JobRecord{},
		holdings:    map[string]*Holding{},
		late:        newLateIndex(),
		lateMembers: map[uint64]int{},
		open:        map[uint64]int{},
		unsealed:    map[uint64]int{},
		unfinished:  map[uint64]*pb.JobRecord{},
		backups:     map[uint64]*pb.JobRecord{},
		standbys:    map[uint64]*pb.JobRecord{},
		followed:    map[uint64]*followedCommand{},

		unopened:       newUnopenedNames(),
		unreported:     newIDTree[pb.Unreported](),
		unreportedSums: map[uint64]UnreportedSum{},
	}
}

// Watch sets the watcher, which may be nil.
func (c *Catalog) Watch(w Watcher) { c.watcher = w }

// Cluster returns the cluster's identity, or zero before it is founded.
func (c *Catalog) Cluster() uint64 { return c.header.Cluster }

// Revision identifies the last batch applied. It only rises.
func (c *Catalog) Revision() uint64 { return c.header.Revision }

// NamesRevision returns the revision at which a name was last claimed.
func (c *Catalog) NamesRevision() uint64 { return c.header.NamesRevision }

// Apply carries out a batch, and returns for each command why it was refused, or nil.
func (c *Catalog) Apply(index uint64, batch *pb.Batch) []error {
	defer c.restores.classify()
	defer c.reviewUnopened()
	c.noteTerm(batch.Term, c.header.IdFloor+index)
	c.header.Revision, c.now = c.header.IdFloor+index, batch.UnixMs
	if batch.Token != 0 {
		return c.applyOnce(batch)
	}
	return c.applyAll(batch.Commands)
}

func (c *Catalog) applyAll(commands []*pb.Command) []error {
	errs := make([]error, len(commands))
	for i, command := range commands {
		errs[i] = c.apply(command)
	}
	return errs
}

func (c *Catalog) apply(command *pb.Command) error {
	switch k := command.Kind.(type) {
	case *pb.Command_Found:
		if c.header.Cluster == 0 {
			c.header.Cluster = k.Found
		}
		return nil
	case *pb.Command_BeginLineage:
		return c.beginLineage(k.BeginLineage)
	case *pb.Command_SkipIds:
		c.replaySkipIDs(k.SkipIds)
		return nil
	case *pb.Command_SkipJobIds:
		c.header.LastJob = max(c.header.LastJob, c.header.IdFloor)
		return nil
	case *pb.Command_BeginSurvey:
		c.beginSurvey(k.BeginSurvey)
		return nil
	case *pb.Command_Adopt:
		return c.adopt(k.Adopt)
	case *pb.Command_SplitUnconfirmed:
		return c.splitUnconfirmed(k.SplitUnconfirmed)
	case *pb.Command_Register:
		return c.register(k.Register)
	case *pb.Command_RequireVersion:
		return c.requireVersion(k.RequireVersion)
	case *pb.Command_NoteMountPoint:
		c.noteMountPoint(k.NoteMountPoint)
		return nil
	case *pb.Command_UseVersion:
		c.useVersion(k.UseVersion)
		return nil
	case *pb.Command_Migrate:
		c.migrate()
		return nil
	case *pb.Command_Maintain:
		return c.maintain(k.Maintain)
	case *pb.Command_LimitRepair:
		c.header.RepairLimit = k.LimitRepair
		return nil
	case *pb.Command_NoteBackupKey:
		c.header.HadBackupKey = true
		return nil
	case *pb.Command_NoteKept:
		return c.noteKept(k.NoteKept)
	case *pb.Command_NoteStrangers:
		c.header.Strangers = k.NoteStrangers
		return nil
	case *pb.Command_Revoke:
		c.header.Revocations = append(c.header.Revocations, c.NewRevocations(k.Revoke.Revocations)...)
		return nil
	case *pb.Command_SetNodeState:
		return c.setNodeState(k.SetNodeState)

	case *pb.Command_StageClaims:
		return c.stageClaims(k.StageClaims)
	case *pb.Command_OpenJob:
		return c.openJob(k.OpenJob)
	case *pb.Command_AddTables:
		return c.addTables(k.AddTables)
	case *pb.Command_AddShards:
		return c.addShards(k.AddShards)
	case *pb.Command_Seal:
		return c.seal(k.Seal)
	case *pb.Command_Exclude:
		return c.exclude(k.Exclude)
	case *pb.Command_ReportTables:
		c.report(k.ReportTables)
		return nil
	case *pb.Command_BeginSwaps:
		c.beginSwaps(k.BeginSwaps)
		return nil
	case *pb.Command_Publish:
		return c.publish(k.Publish)
	case *pb.Command_Rebuild:
		return c.rebuild(k.Rebuild)
	case *pb.Command_Retry:
		return c.retry(k.Retry)
	case *pb.Command_ControlJob:
		return c.controlJob(k.ControlJob)
	case *pb.Command_FinishJob:
		return c.finishJob(k.FinishJob)
	case *pb.Command_Exempt:
		return c.exempt(k.Exempt)
	case *pb.Command_AllowEmergency:
		return c.allowEmergency(k.AllowEmergency)
	case *pb.Command_AddLocations:
		return c.addLocations(k.AddLocations)
	case *pb.Command_Prioritize:
		return c.prioritize(k.Prioritize)

	case *pb.Command_Move:
		return c.move(k.Move)
	case *pb.Command_Abandon:
		return c.abandon(k.Abandon)
	case *pb.Command_Salvage:
		return c.salvage(k.Salvage)
	case *pb.Command_FitSurvivor:
		return c.fitSurvivor(k.FitSurvivor)
	case *pb.Command_UpdateLate:
		return c.updateLate(k.UpdateLate)
	case *pb.Command_ExchangeLate:
		return c.exchangeLate(k.ExchangeLate)
	case *pb.Command_Lead:
		return c.lead(k.Lead)
	case *pb.Command_Settle:
		return c.settle(k.Settle)
	case *pb.Command_SettleFences:
		return c.settleFences(k.SettleFences)
	case *pb.Command_BeginSplit:
		return c.beginSplit(k.BeginSplit)
	case *pb.Command_BeginMerge:
		return c.beginMerge(k.BeginMerge)
	case *pb.Command_CommitMerge:
		return c.commitMerge(k.CommitMerge)
	case *pb.Command_RevokeMerge:
		return c.revokeMerge(k.RevokeMerge)
	case *pb.Command_AbortMerge:
		return c.abortMerge(k.AbortMerge)
	case *pb.Command_SetEnd:
		return c.setEnd(k.SetEnd)
	case *pb.Command_Waive:
		return c.waive(k.Waive)
	case *pb.Command_FenceAgain:
		return c.repeatFences(k.FenceAgain)
	case *pb.Command_EndWaiver:
		return c.endWaiver(k.EndWaiver)

	case *pb.Command_ChangeTable:
		return c.changeTable(k.ChangeTable)
	case *pb.Command_MarkTable:
		c.markTable(k.MarkTable)
		return nil
	case *pb.Command_BeginTracing:
		c.beginTracing()
		return nil
	case *pb.Command_TraceBefore:
		c.traceBefore(k.TraceBefore)
		return nil

	case *pb.Command_SetFrozen:
		return c.setFrozen(k.SetFrozen)
	case *pb.Command_ConfirmFreeze:
		return c.confirmFreeze(k.ConfirmFreeze)

	case *pb.Command_OpenStandby:
		return c.openStandby(k.OpenStandby)
	case *pb.Command_StepStandby:
		return c.stepStandby(k.StepStandby)

	case *pb.Command_StepRewind:
		return c.stepRewind(k.StepRewind)
	case *pb.Command_OpenBackup:
		return c.openBackup(k.OpenBackup)
	case *pb.Command_RecordHistory:
		c.recordHistory(k.RecordHistory)
		return nil
	case *pb.Command_NotePrune:
		return c.notePrune(k.NotePrune)
	case *pb.Command_NoteDamage:
		c.noteDamage(k.NoteDamage)
		return nil
	case *pb.Command_NoteRot:
		c.noteRot(k.NoteRot)
		return nil
	case *pb.Command_NoteLocks:
		c.noteLocks(k.NoteLocks)
		return nil
	case *pb.Command_StepBackup:
		return c.stepBackup(k.StepBackup)
	}
	// Skipping a command would let this copy drift from the others. Those of later releases never get here: see version.Decode.
	panic(fmt.Sprintf("catalog: no code applies the command %v", command))
}
