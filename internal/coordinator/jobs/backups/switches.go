package backups

import (
	"context"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
)

// No cut can be taken while a rollback has one of its tables closed, and a rollback closes the next as soon as it has opened the last.
// So the two take turns.

const (
	// switchWait is how long one attempt at a cut waits for switches. It then fails, and names the table.
	switchWait = 20 * time.Second
	// A switch that has lasted for stuckSwitch, and past its job's longest pause, is not waited for. That would hold up other rollbacks.
	stuckSwitch = time.Minute
)

// betweenSwitches waits until no rollback has a selected table closed. None closes any more until release is called.
func (r *run) betweenSwitches(ctx context.Context) (release func()) {
	count := func(change int) { r.Update(func(v *health.View) { v.WaitingCuts += change }) }
	selects, err := backup.Selection{Include: r.job.Backup.Request.Tables, Exclude: r.job.Backup.Request.Exclude}.Matcher()
	if err != nil { // the plan says so
		return func() {}
	}
	_ = r.KeepNames(func() error { // or a switch could be on its way to the catalog
		count(1)
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, switchWait)
	defer cancel()
	awaited := jobs.Get(r, func(v *health.View) map[uint64]uint64 { return switchesOf(v, selects) })
	_ = r.Await(ctx, func(v *health.View) bool {
		for job, version := range awaited {
			if v.Job(job).GetRewind().GetSwitch().GetVersion() == version {
				return false
			}
		}
		return true
	})
	return func() { count(-1) }
}

// switchesOf returns, by job, the version of each switch that has a selected table closed, and is not stuck.
func switchesOf(v *health.View, selects func(name string) bool) map[uint64]uint64 {
	versions := map[uint64]uint64{}
	for _, job := range v.Running() {
		s := job.Rewind.GetSwitch()
		if s == nil || v.Now.Sub(time.UnixMilli(s.BeganMs)) > max(stuckSwitch, restore.MaxPause(job.Request)) {
			continue
		}
		if slices.ContainsFunc(s.Tables, func(id uint64) bool { return selects(v.Table(id).GetName()) }) {
			versions[job.Number] = s.Version
		}
	}
	return versions
}
