package races

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// commandTime is how long a command may run. Every fault is much shorter.
const commandTime = 90 * time.Second

// A round is a set of table names and job ids that commands race over.
type round int

func (r round) prefix() string     { return fmt.Sprintf("round%d/", int(r)) }
func (r round) table(n int) string { return r.prefix() + tableName(n) }
func (r round) job(n int) string   { return fmt.Sprintf("round%d-job%d", int(r), n) }
func tableName(n int) string       { return fmt.Sprint("table", n) }

// run runs the program, and records the command.
func (r *run) run(ctx context.Context, in round, args ...string) *command {
	ctx, cancel := context.WithTimeout(ctx, commandTime)
	defer cancel()
	var stdout, stderr bytes.Buffer
	process := exec.CommandContext(ctx, r.Binary, slices.Concat(args, []string{"--cluster", r.cluster.Dir()})...)
	process.Stdout, process.Stderr = &stdout, &stderr
	c := &command{round: int(in), args: args, began: time.Since(r.began)}
	err := process.Run()
	c.ended, c.status, c.stdout, c.stderr = time.Since(r.began), process.ProcessState.ExitCode(), stdout.String(), stderr.String()
	if c.status != 0 && c.status != 1 {
		r.fail("%s, which is neither success nor failure: %v", c, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.commands = append(r.commands, c)
	return c
}

// uncertain reports whether a command said that it cannot tell what will come of it.
func (c *command) uncertain() bool {
	return c.status != 0 && (strings.Contains(c.stderr, "outcome unknown") || strings.Contains(c.stderr, "not finished: the change has begun"))
}

// claimChange records that the command made a change, unless it was refused.
func (c *command) claimChange(change claim) {
	if change.uncertain = c.uncertain(); c.status == 0 || change.uncertain {
		c.claims = append(c.claims, change)
	}
}

// jobState returns the state of the job that the command printed, or "" if it printed none.
func (c *command) jobState() string {
	var job struct{ State string }
	_ = json.Unmarshal([]byte(c.stdout), &job) // a refused command prints nothing
	return job.State
}

// claimEnd records how a command that follows a job said that it ended.
func (r *run) claimEnd(c *command, job int) {
	switch {
	case c.status == 0:
		c.claims = append(c.claims, claim{kind: sawJob, job: job, state: succeeded})
	case c.jobState() == api.JobCancelled:
		c.claims = append(c.claims, claim{kind: sawJob, job: job, state: cancelled})
	case c.jobState() != "":
		r.fail("a sound backup was not restored: %s", c)
	}
}

// act runs one random command.
func (r *run) act(ctx context.Context, in round, random *rand.Rand) {
	name, job := random.IntN(nameCount), random.IntN(jobCount)
	switch choice := random.IntN(100); {
	case choice < 25:
		r.restore(ctx, in, job, random)
	case choice < 37:
		r.run(ctx, in, "job", "cancel", in.job(job)).claimChange(claim{kind: cancel, job: job})
	case choice < 57:
		r.run(ctx, in, "table", "drop", in.table(name)).claimChange(claim{kind: drop, name: name})
	case choice < 70:
		to := (name + 1 + random.IntN(nameCount-1)) % nameCount
		r.run(ctx, in, "table", "rename", in.table(name), in.table(to)).claimChange(claim{kind: rename, name: name, newName: to})
	case choice < 75:
		r.run(ctx, in, "table", "create", in.table(name)).claimChange(claim{kind: create, name: name})
	case choice < 83:
		r.backUp(ctx, in, fmt.Sprintf("copy-%016x", random.Uint64()))
	default:
		r.read(ctx, in, name)
	}
}

func (r *run) restore(ctx context.Context, in round, job int, random *rand.Rand) {
	source, detach := job%len(sources), random.IntN(3) > 0
	if random.IntN(5) == 0 {
		source = random.IntN(len(sources))
	}
	args := []string{"restore", r.source(source), "--json", "--id", in.job(job), "--prefix", in.prefix()}
	if random.IntN(2) == 0 {
		args = append(args, "--rate-limit", slowRate)
	}
	if detach {
		args = append(args, "--detach")
	}
	c := r.run(ctx, in, args...)
	if accepted := c.status == 0 || c.jobState() != ""; accepted || c.uncertain() {
		c.claims = append(c.claims, claim{kind: submit, job: job, source: source, uncertain: !accepted})
	}
	if !detach || c.status != 0 {
		r.claimEnd(c, job)
	}
}

// read reports whether it got an answer.
func (r *run) read(ctx context.Context, in round, name int) bool {
	c := r.run(ctx, in, "get", in.table(name), key, "--raw")
	var found content
	switch {
	case c.status == 0:
		label, _, _ := strings.Cut(c.stdout, " ")
		found = content(label)
	case strings.Contains(c.stderr, "no such key"):
		found = empty
	case strings.Contains(c.stderr, "being restored"):
		found = hidden
	case !strings.Contains(c.stderr, "no such table"):
		return false
	}
	c.stdout, c.claims = string(found), []claim{{kind: read, name: name, content: found}}
	return true
}

func (r *run) backUp(ctx context.Context, in round, id string) {
	c := r.run(ctx, in, "backup", "--json", "--id", id, "--to", filepath.Join(r.Dir, id), "--tables", in.prefix()+"*")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.backups[id] = c
}

// checkBackup compares what a backup command said with its folder and its job, once all is quiet.
func (r *run) checkBackup(ctx context.Context, id string, c *command) {
	in := round(c.round)
	wait := r.run(ctx, in, "job", "wait", id, "--json")
	tables, err := listBackup(ctx, filepath.Join(r.Dir, id))
	switch {
	case c.uncertain():
	case c.status != 0 && !errors.Is(err, fs.ErrNotExist):
		r.fail("a backup exists (%v), and yet %s", err, c)
	case c.jobState() != wait.jobState():
		r.fail("%s, and later %s", c, wait)
	case c.status == 0 && err != nil:
		r.fail("the backup cannot be read (%v), and yet %s", err, c)
	case c.status == 0:
		held := claim{kind: backUp}
		for name := range nameCount {
			if totals, ok := tables[in.table(name)]; ok {
				held.contents[name] = r.contents[totals]
			}
		}
		c.stdout, c.claims = fmt.Sprintf("%q", held.contents), []claim{held}
	}
}

// listBackup returns the totals of a backup's tables, by name.
func listBackup(ctx context.Context, dir string) (map[string]backup.Totals, error) {
	store, err := objstore.Open(ctx, "file://"+dir, objstore.Options{})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	b, err := backup.Open(ctx, objstore.Retrying(store))
	if err != nil {
		return nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	totals := map[string]backup.Totals{}
	for _, t := range tables {
		totals[t.Name] = t.Totals
	}
	return totals, err
}

// audit finds out what became of a round's jobs and tables, once the faults have ended.
func (r *run) audit(ctx context.Context, in round) {
	for job := range jobCount {
		c := r.run(ctx, in, "job", "wait", in.job(job), "--json")
		if r.claimEnd(c, job); strings.Contains(c.stderr, "no such job") {
			c.claims = append(c.claims, claim{kind: sawJob, job: job, state: noJob})
		}
		if len(c.claims) == 0 {
			r.fail("with no fault left, %s", c)
		}
	}
	for name := range nameCount {
		if !r.read(ctx, in, name) {
			r.fail("with no fault left, %s cannot be read", in.table(name))
		}
	}
}
