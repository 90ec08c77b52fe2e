package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

// A job writes its tables in batches, and may be stuck between two of them for as long as its
// manifest cannot be read. Until the last batch, hashes of its names in its record reserve those
// names and no others.

// maxClaims is the most hashes that fit one log entry. A larger job stages the others first.
const maxClaims = 1_500_000

// Claims returns the value of JobRecord.Claims for a job that restores tables under a prefix.
func Claims(prefix string, tables []backup.Table) []uint64 {
	hashes := make([]uint64, len(tables))
	for i, t := range tables {
		hashes[i] = xxh3.HashString(prefix + t.Name)
	}
	slices.Sort(hashes)
	return hashes
}

// Claimed reports whether a job that has yet to write its tables restores the one that has this name in the backup.
func Claimed(job *pb.JobRecord, name string) bool {
	_, found := slices.BinarySearch(job.Claims, xxh3.HashString(job.Request.Prefix+name))
	return found
}

// OpenCommands returns the commands that open a job, each for a log entry of its own. Only the last has any effect
// that others can see. The job keeps only the claims that go with that one.
func OpenCommands(job *pb.JobRecord, namesRevision uint64) (commands []*pb.Command) {
	open := &pb.OpenJob{Job: job, NamesRevision: namesRevision}
	for position := int64(0); len(job.Claims) > maxClaims; position += maxClaims {
		stage := &pb.StageClaims{Position: position, Claims: job.Claims[:maxClaims]}
		commands = append(commands, &pb.Command{Kind: &pb.Command_StageClaims{StageClaims: stage}})
		open.StagedSum += sumOf(stage.Claims)
		job.Claims = job.Claims[maxClaims:]
	}
	return append(commands, &pb.Command{Kind: &pb.Command_OpenJob{OpenJob: open}})
}

func sumOf(claims []uint64) (sum uint64) {
	for _, claim := range claims {
		sum += claim
	}
	return sum
}

func (c *Catalog) stageClaims(cmd *pb.StageClaims) error {
	if cmd.Position == 0 {
		c.header.StagedClaims = nil
	}
	if cmd.Position != int64(len(c.header.StagedClaims)) {
		return fmt.Errorf("claims from %d: %w", cmd.Position, ErrStale)
	}
	c.header.StagedClaims = append(c.header.StagedClaims, cmd.Claims...)
	return nil
}

// takeStagedClaims completes the claims of a job that is opening. Any others are left from a job that never opened.
func (c *Catalog) takeStagedClaims(cmd *pb.OpenJob) error {
	job, staged := cmd.Job, c.header.StagedClaims
	if lacking := job.Tables - int64(len(job.Claims)); len(job.Claims) > 0 && lacking > 0 {
		if lacking != int64(len(staged)) || sumOf(staged) != cmd.StagedSum {
			return fmt.Errorf("the job's staged claims: %w", ErrStale)
		}
		job.Claims = slices.Concat(staged, job.Claims)
	}
	c.header.StagedClaims = nil
	return nil
}

// claiming reports whether a job has yet to write tables that will take names.
func claiming(job *pb.JobRecord) bool { return job.TablesWritten < job.Tables && !Verifies(job) }

// claimant returns the job that has yet to write its tables and may have one of this name, or nil.
func (c *Catalog) claimant(text string) *pb.JobRecord {
	for _, job := range c.unfinished {
		if !claiming(job) || !strings.HasPrefix(text, job.Request.GetPrefix()) {
			continue
		}
		if _, found := slices.BinarySearch(job.Claims, xxh3.HashString(text)); found || len(job.Claims) == 0 {
			return job
		}
	}
	return nil
}

// MayClaim reports whether a job exists that has yet to write its tables, and may have one of this name.
func (c *Catalog) MayClaim(text string) bool {
	return c.claimant(text) != nil || c.rewinder(text) != nil
}

// ClaimedPrefixes returns the prefix and number of each job that has yet to write its tables, oldest first.
func (c *Catalog) ClaimedPrefixes() (prefixes []string, jobs []uint64) {
	for _, job := range c.Running() {
		if claiming(job) {
			prefixes, jobs = append(prefixes, job.Request.GetPrefix()), append(jobs, job.Number)
		}
	}
	return prefixes, jobs
}

// AbandonedJobs returns, in no order, the numbers of the restores that were cancelled or ended without writing all their tables.
// A standby's loads do not count, since it gives them up in its ordinary work.
func (c *Catalog) AbandonedJobs() (jobs []uint64) {
	for _, job := range c.jobs {
		ended := job.State != pb.JobRecord_RUNNING
		if job.Request != nil && job.Standby == 0 && (job.State == pb.JobRecord_CANCELLED || ended && job.TablesWritten < job.Tables) {
			jobs = append(jobs, job.Number)
		}
	}
	return jobs
}

// CheckUnclaimed refuses a name that a job has reserved and not yet written.
func (c *Catalog) CheckUnclaimed(text string) error {
	if err := c.checkNoJobClaimsAll(); err != nil {
		return err
	}
	if job := c.claimant(text); job != nil {
		return fmt.Errorf("job %s is restoring a table named %q; %w", job.Id, text, ErrRestoring)
	}
	if job := c.reserver(text); job != nil {
		return fmt.Errorf("job %s is replacing tables, and needs the name %q; %w", job.Id, text, ErrRestoring)
	}
	return nil
}

// reserver returns the job that needs a name for a staged table or for an old one that it keeps, or nil.
func (c *Catalog) reserver(text string) *pb.JobRecord {
	if job := c.rewinder(text); job != nil {
		return job
	}
	for _, job := range c.unfinished {
		if old, kept := strings.CutPrefix(text, job.Request.GetKeepOld()); kept && old != text && c.claimant(old) == job {
			return job
		}
	}
	return c.jobs[c.Table(c.reserved[text]).GetJob()]
}

// unwritten describes a job that has yet to write its tables.
type unwritten struct{ job, prefix string }

func (c *Catalog) jobsWithUnwrittenTables() (jobs []unwritten) {
	for _, job := range c.unfinished {
		if claiming(job) {
			jobs = append(jobs, unwritten{job.Id, job.Request.GetPrefix()})
		}
	}
	return jobs
}

// CheckListed fails if a layout may lack tables that some globs select, because their job has yet to
// write them. No globs select every table. An exact name is left to the caller, as it then matches nothing.
func (c *Catalog) CheckListed(globs backup.Globs) error {
	for _, u := range c.unlisted {
		if len(globs.Ranges()) == 0 || globs.WildcardUnder(u.prefix) {
			return fmt.Errorf("job %s has yet to list the tables that it restores", u.job)
		}
	}
	return nil
}

// checkNoJobClaimsAll fails while a job without hashes is writing its tables. Its prefix cannot
// narrow that, because the logs of releases that had no hashes must replay as they did.
func (c *Catalog) checkNoJobClaimsAll() error {
	for _, job := range c.unfinished {
		if claiming(job) && len(job.Claims) == 0 {
			return fmt.Errorf("job %s is claiming its table names: %w", job.Id, ErrBusy)
		}
	}
	return nil
}
