package restores

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// namesPerRead bounds the names that are looked up in one reading of the view.
const namesPerRead = 2048

// CheckNames refuses names that are taken, reserved or too long, and the repeat of a replacement. Opening the job fails
// if any name is claimed after the revision that it returns. It also counts the live tables that the job would replace.
func (rn *Runner) CheckNames(job *pb.JobRecord, tables []backup.Table) (revision uint64, replaced int, err error) {
	r := job.Request
	revision = jobs.Get(rn, (*health.View).NamesRevision)
	if r.VerifyOnly {
		return revision, 0, nil
	}
	names := make([]string, len(tables))
	for i, t := range tables {
		names[i] = r.Prefix + t.Name
	}
	taken, err := rn.takenNames(names, "--prefix", r.Replace, job.Standby)
	switch {
	case err != nil:
	case len(taken) > 0 && (r.Follow && !r.Replace || job.Standby != 0):
		err = fmt.Errorf("the standby needs these table names, which are taken: %s; rename those tables, or follow with --prefix, --exclude or --replace", someNames(taken))
	case len(taken) > 0 && !r.Replace:
		err = fmt.Errorf("these table names are already taken: %s; use --prefix, --exclude, or --replace with --keep-old", someNames(taken))
	case r.KeepOld != "":
		err = rn.checkKeptNames(r.KeepOld, taken, names)
	}
	if err == nil && len(taken) > 0 {
		err = rn.checkNotRepeated(&pb.JobRecord{Id: r.Id, Request: r, Digest: job.Digest, Point: job.Point}, taken)
	}
	return revision, len(taken), err
}

// checkNotRepeated refuses to replace live tables if next may only be the repeat of a command whose job has ended.
func (rn *Runner) checkNotRepeated(next *pb.JobRecord, live []string) error {
	restoredBy := map[uint64]bool{}
	for chunk := range slices.Chunk(live, namesPerRead) {
		rn.Read(func(v *health.View) {
			for _, name := range chunk {
				restoredBy[v.Named(name).GetJob()] = true
			}
		})
	}
	var (
		earlier  *pb.JobRecord
		repeated bool
		suffix   string
	)
	rn.Read(func(v *health.View) {
		earlier, repeated = v.RepeatedReplacement(next, slices.Collect(maps.Keys(restoredBy)))
		suffix = v.NewIDSuffix()
	})
	advice := "nothing was changed, since replacing them again would discard every later write. If that is what you want, pass a new --id"
	if suffix != "" {
		advice += " that ends in " + suffix
	}
	switch {
	case earlier != nil:
		return fmt.Errorf("job %s has already replaced tables from this backup, URL or choice of recovery point, and `longshore job wait %[1]s` gives its result; %s", earlier.Id, advice)
	case repeated, !strings.HasSuffix(next.Id, suffix):
		return fmt.Errorf("a job that is too old to be listed may have been given the same command for these tables; %s", advice)
	}
	return nil
}

// checkKeptNames refuses a prefix under which the old tables would collide with others, or with those that are restored.
func (rn *Runner) checkKeptNames(prefix string, old, restored []string) error {
	kept := make([]string, len(old))
	for i, name := range old {
		kept[i] = prefix + name
	}
	taken, err := rn.takenNames(kept, "--keep-old", false, 0)
	if err != nil {
		return err
	}
	slices.Sort(kept)
	for _, name := range restored {
		if _, found := slices.BinarySearch(kept, name); found {
			taken = append(taken, name)
		}
	}
	if len(taken) > 0 {
		return fmt.Errorf("these names for the old tables are already taken: %s; choose another --keep-old", someNames(taken))
	}
	return nil
}

// takenNames returns those of names that tables hold. It refuses one that flag has made invalid, and one that a job has reserved.
// If the tables are to be replaced, it also refuses one that a job is restoring. The tables of standby, unless that is zero, do not count.
func (rn *Runner) takenNames(names []string, flag string, replace bool, standby uint64) (taken []string, err error) {
	for chunk := range slices.Chunk(names, namesPerRead) {
		for _, name := range chunk {
			if err := backup.CheckTableName(name); err != nil {
				return nil, fmt.Errorf("with %s: %w", flag, err)
			}
		}
		rn.Read(func(v *health.View) {
			for _, name := range chunk {
				t := v.Named(name)
				if standby != 0 && t.GetStandby() == standby && t.State == pb.TableRecord_READY {
					continue
				} else if t != nil {
					taken = append(taken, name)
				}
				switch state := t.Shown(); {
				case err != nil, t != nil && !replace:
				case t != nil && (state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED):
					err = fmt.Errorf("table %q is being restored; wait for job %s or cancel it", name, v.Job(t.HiddenBy()).GetId())
				default:
					err = v.CheckUnclaimed(name)
				}
			}
		})
		if err != nil {
			return nil, errors.New(err.Error()) // final even if the catalog is only busy, as that can last
		}
	}
	return taken, nil
}

func someNames(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = fmt.Sprintf("%q", name)
	}
	slices.Sort(quoted)
	return units.Some(slices.Compact(quoted))
}

// describeReplacement tells a dry run what becomes of so many live tables.
func describeReplacement(r *api.RestoreRequest, tables int) string {
	if r.KeepOld == "" {
		return fmt.Sprintf("live tables that would be replaced and deleted: %d", tables)
	}
	return fmt.Sprintf("live tables that would be replaced, and kept under %q: %d", r.KeepOld, tables)
}
