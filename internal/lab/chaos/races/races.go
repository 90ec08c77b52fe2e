// Package races checks that commands tell the truth. Several operators run restores, cancels,
// creates, drops, renames, backups and reads over the same few names, as real processes, while the
// leading coordinator is paused and killed.
//
// Each command's exit status is a claim: 0 that the change was made while the command ran, and a
// refusal that nothing happened or will. The run passes if one order of all the claims, and of what
// is found at the end, fits a small model of the catalog (model.go).
package races

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	operators = 6
	// roundCommands is how many commands share one set of names, which keeps the check quick.
	roundCommands = 60
	// Each table has one pair. At slowRate a restore takes about a second, so that it can be cancelled midway.
	key        = "key"
	valueBytes = 32 << 10
	slowRate   = "100kB/s"
	// quietTime lets tries that their commands gave up take effect, if they wrongly can.
	quietTime = 2 * time.Second
)

// Options describes a run.
type Options struct {
	Seed     uint64
	Duration time.Duration // of the faults
	Dir      string        // an absolute, empty folder for the cluster, the backups and commands.txt
	Binary   string        // the longshore program
}

// Tally says how much a run exercised.
type Tally struct {
	Commands int `json:"commands"`
	// Changed counts the commands that made a change and exited with 0.
	Changed   int `json:"changed"`
	Refused   int `json:"refused"`
	Uncertain int `json:"uncertain"`
	Faults    int `json:"faults"`
}

type run struct {
	Options
	cluster  *local.Cluster
	began    time.Time
	contents map[backup.Totals]content

	mu       sync.Mutex
	commands []*command
	backups  map[string]*command // by job id
	faults   []string
	failures []string
}

func (r *run) fail(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}

// Run runs one seed, and returns what it found wrong. An error means that it could not be carried out.
func Run(ctx context.Context, o Options) (_ Tally, failures []string, err error) {
	r := &run{Options: o, contents: map[backup.Totals]content{{}: empty}, backups: map[string]*command{}}
	if err := r.writeSources(ctx); err != nil {
		return Tally{}, nil, err
	}
	if r.cluster, err = local.Open(filepath.Join(o.Dir, "cluster"), local.Options{Nodes: 3, Binary: o.Binary, Attached: true}); err != nil {
		return Tally{}, nil, err
	}
	defer func() {
		for _, p := range r.cluster.Processes() {
			err = errors.Join(err, r.cluster.Kill(p.Name))
		}
	}()
	if err := r.cluster.Up(ctx); err != nil {
		return Tally{}, nil, err
	}
	r.began = time.Now()
	rounds, err := r.race(ctx)
	if err != nil {
		return Tally{}, nil, err
	}
	tally := r.tally()
	parallel.Sleep(ctx, quietTime)
	for id, c := range r.backups {
		r.checkBackup(ctx, id, c)
	}
	for in := range rounds {
		r.audit(ctx, in)
		if err := checkRound(slices.DeleteFunc(slices.Clone(r.commands), func(c *command) bool { return c.round != int(in) })); err != nil {
			r.fail("%v", err)
		}
	}
	if tally.Changed == 0 || tally.Refused == 0 {
		r.fail("the run proves nothing: %+v", tally)
	}
	return tally, r.failures, r.save()
}

// race runs the operators until the faults have ended, and returns how many rounds they began.
func (r *run) race(ctx context.Context) (rounds round, err error) {
	var (
		started atomic.Int64
		over    atomic.Bool
		group   sync.WaitGroup
	)
	for i := range uint64(operators) {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(r.Seed, i)); !over.Load(); {
				r.act(ctx, round(started.Add(1)/roundCommands), random)
			}
		})
	}
	for random := rand.New(rand.NewPCG(r.Seed, operators)); err == nil && ctx.Err() == nil && time.Since(r.began) < r.Duration; {
		err = r.hurtLeader(ctx, random)
	}
	over.Store(true)
	group.Wait()
	return round(started.Load()/roundCommands) + 1, errors.Join(err, ctx.Err())
}

// hurtLeader waits a moment, and then kills the leading coordinator, pauses it, or pauses all of them.
func (r *run) hurtLeader(ctx context.Context, random *rand.Rand) (err error) {
	parallel.Sleep(ctx, time.Duration(500+random.IntN(2000))*time.Millisecond)
	coordinators, leader, err := r.coordinators(ctx)
	if err != nil {
		return err
	}
	verb, targets, begin, end := "pause", leader, r.cluster.Pause, r.cluster.Resume
	switch random.IntN(3) {
	case 0:
		verb, begin, end = "kill", r.cluster.Kill, r.cluster.Start
	case 1:
		targets = coordinators
	}
	lasts := time.Duration(200+random.IntN(5000)) * time.Millisecond
	r.faults = append(r.faults, fmt.Sprintf("%.3fs %s %v for %v", time.Since(r.began).Seconds(), verb, targets, lasts))
	for _, name := range targets {
		err = errors.Join(err, begin(name))
	}
	parallel.Sleep(ctx, lasts)
	for _, name := range targets {
		err = errors.Join(err, end(name))
	}
	return err
}

// coordinators returns the names of all the coordinators, and of the one that leads.
func (r *run) coordinators(ctx context.Context) (all, leading []string, err error) {
	out, err := exec.CommandContext(ctx, r.Binary, "nodes", "--json", "--cluster", r.cluster.Dir()).Output()
	if err != nil {
		return nil, nil, fmt.Errorf("find the leading coordinator: %w", err)
	}
	for line := range strings.Lines(string(out)) {
		var member struct {
			Name, Role string
			Leader     bool
		}
		if err := json.Unmarshal([]byte(line), &member); err != nil {
			return nil, nil, err
		}
		if member.Role == string(local.Coordinator) {
			all = append(all, member.Name)
		}
		if member.Leader {
			leading = append(leading, member.Name)
		}
	}
	return all, leading, nil
}

func (r *run) source(n int) string { return filepath.Join(r.Dir, fmt.Sprint("backup", n)) }

// writeSources imports the backups that are restored. A table's one value begins with its content.
func (r *run) writeSources(ctx context.Context) error {
	if err := os.WriteFile(filepath.Join(r.Dir, ".keep"), nil, 0o600); err != nil { // or it would pass for a bare mount point
		return err
	}
	random := rand.New(rand.NewPCG(r.Seed, operators+1))
	for source, names := range sources {
		var pairs strings.Builder
		for _, name := range names {
			value := []byte(contentOf(source, name) + " ")
			for len(value) < valueBytes {
				value = fmt.Appendf(value, "%x", random.Uint64())
			}
			fmt.Fprintf(&pairs, "{\"table\":%q,\"key\":%q,\"value\":%q}\n", tableName(name), key, value)
			var totals backup.Totals
			totals.AddPair([]byte(key), value)
			r.contents[totals] = contentOf(source, name)
		}
		process := exec.CommandContext(ctx, r.Binary, "import", "-", "--to", r.source(source))
		process.Stdin = strings.NewReader(pairs.String())
		if out, err := process.CombinedOutput(); err != nil {
			return fmt.Errorf("import a backup: %w: %s", err, out)
		}
	}
	return nil
}

func (r *run) tally() Tally {
	t := Tally{Commands: len(r.commands), Faults: len(r.faults)}
	for _, c := range r.commands {
		switch {
		case c.args[0] == "get":
		case c.status == 0:
			t.Changed++
		case c.uncertain():
			t.Uncertain++
		default:
			t.Refused++
		}
	}
	return t
}

// save writes the faults, and then each round's commands in the order that they began.
func (r *run) save() error {
	byRound := map[int][]*command{}
	for _, c := range r.commands {
		byRound[c.round] = append(byRound[c.round], c)
	}
	lines := r.faults
	for _, in := range slices.Sorted(maps.Keys(byRound)) {
		slices.SortFunc(byRound[in], func(a, b *command) int { return int(a.began - b.began) })
		lines = append(lines, "", fmt.Sprint("round ", in))
		for _, c := range byRound[in] {
			lines = append(lines, c.String())
		}
	}
	return os.WriteFile(filepath.Join(r.Dir, "commands.txt"), []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}
