package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// date writes a Unix time in milliseconds in RFC 3339 form, or a dash if it is zero.
func date(unixMs int64) string {
	if unixMs == 0 {
		return "-"
	}
	return time.UnixMilli(unixMs).UTC().Format(time.RFC3339)
}

// summarizeRecord adds what an auditor needs: which backup, when, and what was asked for and left out.
func summarizeRecord(f *facts, job *api.Job) {
	if job.Repeated {
		f.add("Repeat", "this command did nothing: the job had already ended")
	}
	if job.Point != "" {
		f.add("Point", "%s", job.Point)
	}
	// A rollback, or a restore beside live tables, follows no disaster.
	besideLive := job.InPlace != nil || job.TablesReplaced > 0 || job.Selection.GetPrefix() != ""
	if job.Point != "" && job.Kind == "restore" && job.Standby == "" && job.State == api.JobSucceeded && !besideLive {
		f.add("Backups", "a restore changes no repository's owner: after a disaster, the first `backup --repo` there needs --take-over")
	} else if job.Following != nil && job.State == api.JobSucceeded {
		summarizePromotion(f, job)
	}
	if job.Digest != "" {
		f.add("Digest", "%s", job.Digest)
	}
	if job.Kind == "backup" {
		f.add("Encrypted", "%s", describeEncryption(job.KeyId))
	}
	for i, url := range job.Locations {
		f.add(fmt.Sprint("Location ", i+1), "%s", url)
	}
	f.add("Started", "%s", date(job.StartedUnixMs))
	if job.AsOfUnixMs != 0 {
		f.add("As of", "%s", time.UnixMilli(job.AsOfUnixMs).UTC().Format(repository.TimeLayout)) // exact, for --as-of
	}
	if job.EndedUnixMs != 0 {
		f.add("Ended", "%s", date(job.EndedUnixMs))
	}
	s := job.Selection
	if s == nil {
		return
	}
	source := "backup"
	if job.Kind == "backup" {
		source = "cluster"
	}
	f.add("Selection", "%s", describeSelection(s, source))
	if leftOut := s.NotSelected + s.Excluded; leftOut > 0 {
		var causes []string
		if s.NotSelected > 0 {
			causes = append(causes, units.Count(s.NotSelected)+" not matched by --tables")
		}
		if s.Excluded > 0 {
			causes = append(causes, fmt.Sprintf("%s by --exclude: %s", units.Count(s.Excluded), quoteNames(s.ExcludedNames, s.Excluded)))
		}
		f.add("Left out", "%s of the %s's %s; %s", units.Count(leftOut), source, counted(s.BackupTables, "table"), strings.Join(causes, "; "))
	}
}

// describeSelection writes a selection of source's tables as the flags that asked for it.
func describeSelection(s *api.Selection, source string) string {
	var words []string
	if len(s.Tables)+len(s.Exclude) == 0 {
		words = append(words, "every table of the "+source)
	}
	const shown = 100 // --tables-from may give thousands
	for _, pattern := range s.Tables[:min(shown, len(s.Tables))] {
		words = append(words, "--tables "+shellWord(pattern))
	}
	if more := len(s.Tables) - shown; more > 0 {
		words = append(words, fmt.Sprintf("(and %s more, which --json lists)", units.Count(more)))
	}
	for _, pattern := range s.Exclude {
		words = append(words, "--exclude "+shellWord(pattern))
	}
	if s.OmittedPatterns > 0 {
		words = append(words, fmt.Sprintf("(and %s more, which are no longer kept)", units.Count(s.OmittedPatterns)))
	}
	if s.Prefix != "" {
		words = append(words, "with --prefix "+shellWord(s.Prefix))
	}
	if s.GroupBy != "" {
		words = append(words, "with --group-by "+shellWord(s.GroupBy))
	}
	return strings.Join(words, " ")
}

// summarizeOrder adds a restore's groups and the operator's priorities.
func summarizeOrder(f *facts, job *api.Job) {
	if job.Groups > 0 {
		f.add("Groups", "%s", describeGroups(job))
	}
	for i, rank := range job.Ranks {
		words := make([]string, len(rank.Patterns))
		for j, pattern := range rank.Patterns {
			words[j] = shellWord(pattern)
		}
		f.add(fmt.Sprint("Rank ", i+1), "%s", strings.Join(words, " "))
	}
}

func describeGroups(job *api.Job) string {
	text := units.Count(job.GroupsDone) + " of " + counted(job.Groups, "group")
	if job.GroupsFailed > 0 {
		text += fmt.Sprintf(" (%s hidden because a table failed)", units.Count(job.GroupsFailed))
	}
	return text
}

// quoteNames lists the first names of so many.
func quoteNames(names []string, total int64) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = fmt.Sprintf("%q", name)
	}
	if more := total - int64(len(names)); more > 0 {
		quoted = append(quoted, "and "+units.Count(more)+" more")
	}
	return strings.Join(quoted, ", ")
}
