// Package restores runs the leader's restores. It is the I/O shell around the pure package restore, which the
// leader's loop asks when to seal, publish and finish.
//
// A restore passes through:
//
//	submit.go  admit the request, plan the shards and open the job
//	attach.go  or find the job that it repeats
//	point.go   hold a recovery point against prunes
//	run.go     write the plan, and keep the manifest for as long as the job runs
//	files.go   give each node its shards' file entries
//	defer.go   set aside the tables whose files the store does not serve
//
// A standby (standby.go) is a job that moves hidden tables from one recovery point to the next:
//
//	follow.go           look for a new point, and carry out a promotion
//	follow_adopt.go     with --replace, first take the live tables from their clients
//	follow_own.go       except the cluster's own
//	follow_saved.go     and find their writes saved
//	follow_point.go     match the point's tables, and start such a restore of those that are lacking
//	follow_stage.go     find the others' changes, and check that they add up
//	follow_files.go     have nodes stage those in files, and then write them to the shards
//	follow_room.go      commit them only if they fit
//	follow_hold.go      hold the points that it has yet to apply
//	follow_readback.go  check the replicas, a few at a time
package restores

import (
	"context"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// A Runner runs the restores of one leadership. It is safe for concurrent use.
type Runner struct {
	jobs.Host
	owner      Owner
	submitting chan struct{} // holds a token for the new restore whose turn it is to plan
	listing    chan struct{} // holds a token for each stream that is reading file entries

	mu        sync.Mutex
	runs      map[uint64]*run      // by job
	followers map[uint64]*follower // by job
	// fromCopy has, by standby, the number of its promotion that an operator has allowed from a copy,
	// before [fromCopyVersion]. A new leader must be told again.
	fromCopy map[uint64]uint64
}

// An Owner makes the cluster the owner of the repository that a standby has followed. The runner of backups is one.
type Owner interface {
	TakeOverFrom(ctx context.Context, url string, key *backup.Key, source string) error
	NoteOriginal() error
	NoteUnwritten(ctx context.Context, standby *pb.JobRecord)
}

// NewRunner returns a Runner that has no jobs yet.
func NewRunner(host jobs.Host, owner Owner) *Runner {
	return &Runner{Host: host, owner: owner, submitting: make(chan struct{}, 1), listing: make(chan struct{}, listers), runs: map[uint64]*run{}, followers: map[uint64]*follower{}, fromCopy: map[uint64]uint64{}}
}

// Inherit carries on the restores of earlier leaders.
func (rn *Runner) Inherit(v *health.View) {
	for _, job := range append(v.Running(), v.CancelledWithLate()...) {
		rn.startRun(v, job.Number, nil)
	}
	for _, job := range v.Jobs() {
		if rn.releaseWhenDone(job); job.Following != nil && job.State != pb.JobRecord_RUNNING {
			rn.releaseFollowHold(job, job.EndedRevision)
		}
	}
	rn.startFollowers(v)
}

// NoteWaits records what each job waits for, by its number.
func (rn *Runner) NoteWaits(waits map[uint64]string) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for job, r := range rn.runs {
		r.notes.WaitsFor = waits[job]
	}
	for job, f := range rn.followers {
		waitsFor, judged := waits[job]
		f.stuck = judged && !balance.Mends(waitsFor)
	}
}

// planInTurn is Plan for a new restore. Those first queue among themselves, so that hundreds of them keep a backup or
// a drain waiting for only one.
func (rn *Runner) planInTurn(place func() error) error {
	rn.submitting <- struct{}{}
	defer func() { <-rn.submitting }()
	return rn.Plan(place)
}
