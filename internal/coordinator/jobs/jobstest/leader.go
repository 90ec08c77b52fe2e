// Package jobstest has a leader for the tests of jobs.
package jobstest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/access"
)

// A Leader has three live nodes, and no log or network: its commands go straight to its catalog.
// The methods of [jobs.Leader] that it does not define panic.
type Leader struct {
	jobs.Leader
	// View may be used directly while no job runs.
	View *health.View

	t        testing.TB
	mu       sync.RWMutex
	planning chan struct{}
}

// NewLeader returns a Leader whose leadership ends with the test.
func NewLeader(t testing.TB) *Leader {
	l := &Leader{View: health.New(catalog.New(), time.Now()), t: t, planning: make(chan struct{}, 1)}
	l.View.Watch(l.View)
	for i := range catalog.Copies {
		name := fmt.Sprint("node-", i)
		l.Apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: name, Disk: 1}}})
		l.View.Connect(name)
	}
	return l
}

// Host returns a host with this leader, and no settings.
func (l *Leader) Host() jobs.Host {
	return jobs.Host{
		Leader: l, MemberCredentials: func(context.Context, access.Revoked) (_, _ []string) { return nil, nil },
		CoordinatorVersions: func(context.Context) []uint32 { return nil },
	}
}

// Apply is Propose for commands that must not be refused.
func (l *Leader) Apply(commands ...*pb.Command) {
	l.t.Helper()
	if err := l.Propose(commands...); err != nil {
		l.t.Fatal(err)
	}
}

// OpenBackup starts a backup that has its id for a URL, and takes it through the steps.
func (l *Leader) OpenBackup(id string, steps ...*pb.StepBackup) *pb.JobRecord {
	l.t.Helper()
	job := &pb.JobRecord{Id: id, SubmittedMs: 1, Backup: &pb.BackupRecord{Request: &api.BackupRequest{Url: id}, Folder: "f"}}
	l.Apply(&pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}})
	for _, step := range steps {
		l.Apply(&pb.Command{Kind: &pb.Command_StepBackup{StepBackup: &pb.StepBackup{Job: job.Number, Attempt: job.Backup.Attempt, Step: step.Step}}})
	}
	return job
}

// Context implements [jobs.Leader].
func (l *Leader) Context() context.Context { return l.t.Context() }

// Read implements [jobs.Leader].
func (l *Leader) Read(look func(*health.View)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	look(l.View)
}

// Update implements [jobs.Leader].
func (l *Leader) Update(change func(*health.View)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.View.Now = time.Now()
	change(l.View)
}

// Propose implements [jobs.Leader].
func (l *Leader) Propose(commands ...*pb.Command) (err error) {
	l.Update(func(v *health.View) { err = errors.Join(v.Apply(v.Revision()+1, &pb.Batch{Commands: commands})...) })
	return err
}

// Plan implements [jobs.Leader].
func (l *Leader) Plan(place func() error) error {
	l.planning <- struct{}{}
	defer func() { <-l.planning }()
	return place()
}
