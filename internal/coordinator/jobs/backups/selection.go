package backups

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// One point with tables that a standing backup leaves out has standbys and restores refuse all that job's later points,
// since they lack those tables. So no request may add such a point.

// settleSelection refuses a request with more tables than the standing backup beside it. But in a frozen cluster, one with no
// patterns is the last point of a move, which a refusal would hold up, so it gets that job's patterns.
func (rn *Runner) settleSelection(r *api.BackupRequest) error {
	if !r.Repository || r.EveryMs > 0 {
		return nil
	}
	var standing string
	var theirs backup.Selection
	var moving bool
	rn.Read(func(v *health.View) {
		for _, job := range v.RunningBackups() {
			if o := job.Backup.Request; o.EveryMs > 0 && objstore.SamePlace(o.Url, r.Url) {
				standing, moving = job.Id, v.Frozen() && o.Url == r.Url
				theirs = backup.Selection{Include: slices.Clone(o.Tables), Exclude: slices.Clone(o.Exclude)}
			}
		}
	})
	if len(theirs.Include)+len(theirs.Exclude) == 0 {
		return nil
	} else if moving && len(r.Tables)+len(r.Exclude) == 0 {
		r.Tables, r.Exclude = theirs.Include, theirs.Exclude
		return nil
	}
	selected, err := theirs.Matcher()
	if err != nil {
		return err
	}
	wanted, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	if err != nil {
		return err
	}
	for t := range rn.servingTables() {
		if wanted(t.Name) && !selected(t.Name) {
			return fmt.Errorf("job %s keeps adding points there without tables such as %s, and after one with them, standbys and restores would refuse its points; "+
				"repeat the command with%s%s, or back up all tables to another URL", standing, t.Name, asFlags("tables", theirs.Include), asFlags("exclude", theirs.Exclude))
		}
	}
	return nil
}

// patternsInUse returns the --tables of the standing backup that adds points where r would. Some may have lost their tables since.
func (rn *Runner) patternsInUse(r *api.BackupRequest) (patterns []string) {
	rn.Read(func(v *health.View) {
		for _, job := range v.RunningBackups() {
			if r.Repository && catalog.HasPoints(job.Backup) && job.Backup.Request.Url == r.Url {
				patterns = slices.Clone(job.Backup.Request.Tables)
			}
		}
	})
	return patterns
}

// asFlags returns a flag for each pattern, each after a space, and quoted for a shell.
func asFlags(name string, patterns []string) string {
	var flags strings.Builder
	for _, pattern := range patterns {
		fmt.Fprintf(&flags, " --%s '%s'", name, strings.ReplaceAll(pattern, "'", `'\''`))
	}
	return flags.String()
}
