package problems

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

var jobChecks = []check{{
	kind:  "cluster_frozen",
	title: "The cluster is frozen",
	next:  "It refuses writes and changes to tables until you run `longshore unfreeze`. After a migration, leave it frozen while any client may still write to it.",
	find:  freeze,
}, {
	kind:  "job_failed",
	title: "Jobs that have failed",
	next:  "For a restore, fix what is named and run `longshore job resume ID`, or give its failed tables up with `job cancel ID`. For a backup, make a new one.",
	find:  jobsIn(api.JobFailed),
}, {
	kind:  "job_paused",
	title: "Jobs that are paused",
	next:  "Fix what is named, and the job goes on by itself. One that an operator paused needs `longshore job resume ID`.",
	find:  pausedJobs,
}, {
	kind:  "job_stalled",
	title: "Jobs that make no progress",
	next:  "Fix what is named here or by `longshore job show ID`, and the job goes on by itself.",
	find:  stalledJobs,
}, {
	kind:  "standby_behind",
	title: "Standbys that have fallen behind their repositories",
	next:  "A promotion would first have to catch up, or lose that much more with --now. `longshore job show ID` says what limits it; lift any `job limit`, or add nodes.",
	find:  laggingStandbys,
}, {
	kind:  "standby_in_doubt",
	title: "Standbys that have no whole point",
	next:  "Each compares or loads the tables in doubt again, and needs its store for that. Until then `job promote --now` is refused.",
	find:  standbysInDoubt,

	automatic: true,
}, {
	kind:  "backup_damaged",
	title: "The last backup counts as damaged",
	next:  "Take a new one, with --full in a repository, and find what alters the store. If you mend it from a copy instead, check it with `longshore restore URL --verify-only`, and add a point.",
	find:  damagedBackup,
}, {
	kind:  "points_flawed",
	title: "Standing backups whose earlier points lack a change, or are damaged",
	next:  "The later points are free of that. For damage, find what alters the store; `longshore inspect URL --point ID --check` tests a point. For a lacking change, run `longshore verify`, and report it as a bug. This is shown for a week, or until the job is cancelled.",
	find:  flawedPoints,
}, {
	kind:  "prune_failed",
	title: "Standing backups whose last prune failed",
	next:  "Points go on being added, but the repository grows. Fix what is named, and the job prunes again by itself.",
	find:  failedPrunes,
}, {
	kind:      "backups_stopped",
	title:     "The last standing backup was cancelled, so later writes are in no backup",
	next:      "Start another with `longshore backup --repo URL --every 1m`. This is shown until the next backup.",
	automatic: true,
	find:      stoppedBackups,
}, {
	kind:      "standby_cancelled",
	title:     "Standbys that were cancelled, whose hidden tables keep their space and fall behind",
	next:      "Follow again with `longshore job resume ID`, or delete the tables with `longshore job cancel ID --discard`.",
	automatic: true,
	find:      cancelledStandbys,
}}

// stoppedBackups finds nothing in a cluster that is frozen or follows another, as the old one is after a move.
func stoppedBackups(f Facts) []subject {
	if f.Frozen() || len(f.RunningStandbys())+len(f.RunningBackups()) > 0 {
		return nil
	}
	var last *pb.JobRecord
	for _, job := range f.View.Jobs() {
		if job.Backup != nil && (job.State == pb.JobRecord_SUCCEEDED || catalog.HasPoints(job.Backup)) && job.EndedRevision >= last.GetEndedRevision() {
			last = job
		}
	}
	if last.GetState() != pb.JobRecord_CANCELLED {
		return nil
	}
	return []subject{{last.Id, "since " + time.UnixMilli(last.Backup.Standing.Newest.GetTimeMs()).UTC().Format(time.RFC3339)}}
}

func cancelledStandbys(f Facts) (subjects []subject) {
	for _, job := range f.Standbys() {
		if job.State == pb.JobRecord_CANCELLED {
			subjects = append(subjects, subject{name: job.Id})
		}
	}
	return subjects
}

func damagedBackup(f Facts) []subject {
	if job, damage := f.LastBackupsDamage(); damage != "" {
		return []subject{{job.Id, damage}}
	}
	return nil
}

func failedPrunes(f Facts) (subjects []subject) {
	for _, job := range f.Jobs {
		if failure := job.LastPrune.GetFailure(); failure != "" && !job.Ended() {
			subjects = append(subjects, subject{job.Id, failure})
		}
	}
	return subjects
}

func flawedPoints(f Facts) (subjects []subject) {
	for _, job := range f.Jobs {
		if job.EarlierFlaw != "" {
			subjects = append(subjects, subject{job.Id, job.EarlierFlaw})
		}
	}
	return subjects
}

func standbysInDoubt(f Facts) (subjects []subject) {
	for _, job := range f.Jobs {
		if doubt := job.Following.GetDoubt(); doubt != "" && !job.Ended() {
			subjects = append(subjects, subject{job.Id, doubt})
		}
	}
	return subjects
}

// pausedJobs leaves out those that only wait their turn. Whatever holds up the jobs ahead is a problem of theirs.
func pausedJobs(f Facts) []subject {
	f.Jobs = slices.DeleteFunc(slices.Clone(f.Jobs), func(job *api.Job) bool { return f.OnlyQueued(f.JobNamed(job.Id)) })
	return jobsIn(api.JobPaused)(f)
}

func jobsIn(state string) func(Facts) []subject {
	return func(f Facts) (subjects []subject) {
		for _, job := range f.Jobs {
			if job.State == state {
				subjects = append(subjects, subject{job.Id, job.Reason})
			}
		}
		return subjects
	}
}

func freeze(f Facts) []subject {
	switch {
	case f.StoredFreezes()%2 == 0:
		return nil
	case f.FrozenSince() == 0:
		return []subject{{"writes", "some may still be acknowledged, until `longshore freeze` succeeds"}}
	}
	return []subject{{"writes", "none since " + time.UnixMilli(f.FrozenSince()).UTC().Format(time.RFC3339)}}
}
