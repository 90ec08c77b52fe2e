package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/chaos"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/version"
)

func newLabChaosCommand(env *environment) *cobra.Command {
	var options chaos.Options
	var runs, parallel int
	var external bool
	trials := append(chaos.Trials(), "none", chaos.AnyTrial)
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Restore and serve under faults, and check what clients saw",
		Long: `Start a cluster of real processes and restore into it beside readers, writers and scanners, while
processes are killed, paused and cut off, disks lose power or are wiped or rolled back, and the store
fails. Most seeds also choose a trial: one kind of lasting trouble, such as a broken path or small
disks, which then strikes alone under stricter checks. Then check all that the clients saw against the promises. It needs Linux.

A failed run keeps its history and logs. The exit status is 0 if every run passed.

With --commands, operators instead race restores, cancels, drops, renames and backups over the same
names, while the leading coordinator is paused and killed. Each exit status is checked against what
then happened.

With --switch, a second cluster follows the first as a standby. Faults strike both and their store,
and the clients then move: planned, or after the first has been destroyed, by the seed.

With --rollback, a tenant is damaged and rolled back in place again and again, beside writers. Most
switches are also struck by the death of the leading coordinator or of a node.

With --external, only the clients and the checker run, against the cluster that --cluster names.
Inject faults yourself, and end them all within --duration. The run leaves its tables behind.`,
		Example: `  longshore lab chaos --seed 7
  longshore lab chaos --runs 200 --parallel 8
  longshore lab chaos --commands --runs 20
  longshore lab chaos --external --cluster /etc/longshore --store s3://scratch/chaos --duration 2m`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "the first run's seed; later runs count up from it (default: a new one)")
	flags.IntVar(&runs, "runs", 1, "how many seeds to run")
	flags.IntVar(&parallel, "parallel", 1, "how many runs at once")
	flags.DurationVar(&options.Duration, "duration", chaos.DefaultDuration, "how long the faults last")
	flags.Int64Var(&options.Scale, "scale", 1, "multiply the main restore's 20 MiB by this `factor`")
	flags.StringSliceVar(&options.Faults, "faults", nil, "use only these `kinds` (repeatable): "+strings.Join(chaos.FaultKinds(), ", "))
	flags.StringVar(&options.Trial, "trial", chaos.AnyTrial, "add this `kind` of lasting trouble: "+strings.Join(trials, ", "))
	flags.StringVar(&options.Binary, "program", "", "the longshore `program` that the cluster runs (default: this one)")
	flags.BoolVar(&options.Plain, "plain", false, "leave out the extras that a seed may choose, such as tiny files and a slow link")
	flags.BoolVar(&options.Large, "large", false, "also restore 500 to 800 MiB in files of up to 100 MiB")
	flags.Uint32Var(&options.ReadyCopies, "ready-copies", 0, "open tables once they have this many copies (default: the seed chooses; 0 is as for restore)")
	flags.StringVar(&options.Dir, "dir", "", "`folder` in which to put the data (default: the temporary folder)")
	flags.BoolVar(&options.Keep, "keep", false, "keep the history and logs of runs that pass too")
	flags.BoolVar(&external, "external", false, "use a running cluster, and inject no faults")
	flags.StringVar(&options.Store, "store", "", "with --external, a `URL` for backups that the cluster can reach too")
	flags.BoolVar(&options.Commands, "commands", false, "race operators' commands, and check their exit statuses")
	flags.BoolVar(&options.Switch, "switch", false, "move the clients to a standby, under faults in both clusters")
	flags.BoolVar(&options.Rollback, "rollback", false, "roll tables back in place, beside writers")
	excludes(command, "rollback", "switch", "commands", "external", "large", "scale", "trial", "ready-copies")
	excludes(command, "switch", "commands", "external", "large", "scale", "trial", "ready-copies")
	excludes(command, "commands", "external", "faults", "large", "scale", "trial")
	excludes(command, "external", "trial", "parallel", "faults", "program")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		version.AcceptOlderServers() // for --program
		if runs < 1 || parallel < 1 || options.Scale < 1 || options.Duration <= 0 {
			return usagef("--runs, --parallel, --scale and --duration must be positive")
		}
		for _, name := range options.Faults {
			if !slices.Contains(chaos.FaultKinds(), name) {
				return usagef("unknown fault %q: use %s", name, strings.Join(chaos.FaultKinds(), ", "))
			}
		}
		if !flags.Changed("ready-copies") && !options.Plain {
			options.ReadyCopies = chaos.AnyReadyCopies
		}
		if !slices.Contains(trials, options.Trial) {
			return usagef("unknown trial %q: use %s", options.Trial, strings.Join(trials, ", "))
		}
		if external && options.Store == "" {
			return usagef("--external needs --store")
		}
		if external {
			if options.Store, err = objstore.NormalizeTyped(options.Store); err != nil {
				return usageError{err}
			}
			if options.Cluster, err = env.clusterDir(); err != nil {
				return err
			}
			options.Started = func() { env.logf("Inject faults now, and end them within %v.", options.Duration) }
		}
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64N(1e9)
		}
		return env.runChaos(command.Context(), options, runs, parallel)
	}
	return command
}

func (env *environment) runChaos(ctx context.Context, options chaos.Options, runs, parallel int) error {
	env.logf("Running %s from --seed %d.", counted(runs, "seed"), options.Seed)
	var mu sync.Mutex
	var failed []uint64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for i := 0; i < runs && ctx.Err() == nil; i, options.Seed = i+1, options.Seed+1 {
		options := options
		group.Go(func() error {
			result, err := chaos.Run(ctx, options)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if !result.Passed {
				failed = append(failed, result.Seed)
			}
			return env.result(result, "%s", describeChaos(result))
		})
	}
	if err := group.Wait(); err != nil || len(failed) == 0 {
		return err
	}
	return fmt.Errorf("%d of %s failed, with the seeds %v; see the folders named above", len(failed), counted(runs, "run"), failed)
}

func describeChaos(r chaos.Result) string {
	verdict := "passed"
	if !r.Passed {
		verdict = "FAILED"
	}
	text := fmt.Sprintf("seed %d %s in %.0f s: %d faults (%d mid-restore), %d reads, %d writes amid faults, "+
		"%d conditional writes, %d failed conditions, %d of unknown outcome, %d unavailable",
		r.Seed, verdict, r.Seconds, r.Faults, r.MidRestore, r.Reads, r.Writes, r.Commits, r.FailedConditions, r.Unknown, r.Unavailable)
	if c := r.Commands; c != nil {
		text = fmt.Sprintf("seed %d %s in %.0f s: %d faults, %d commands: %d changes, %d refusals, %d of unknown outcome",
			r.Seed, verdict, r.Seconds, c.Faults, c.Commands, c.Changed, c.Refused, c.Uncertain)
	}
	if r.Move != "" {
		text = fmt.Sprintf("seed %d %s in %.0f s: %d faults, %d writes amid them, %d of unknown outcome; %s", r.Seed, verdict, r.Seconds, r.Faults, r.Writes, r.Unknown, r.Move)
	}
	if b := r.Rollbacks; b != nil {
		text = fmt.Sprintf("seed %d %s in %.0f s: %d faults, %d writes amid them; %d rollbacks, %d in place, %d struck in mid-switch; %d splits and %d merges, %d in mid-switch",
			r.Seed, verdict, r.Seconds, r.Faults, r.Writes, b.Rollbacks, b.InPlace, b.Struck, b.Splits, b.Merges, b.Closed)
	}
	if r.ReadyCopies > 0 {
		text += fmt.Sprint("; ready copies: ", r.ReadyCopies)
	}
	if r.Trial != "" {
		text += "; trial: " + r.Trial
	}
	for _, v := range r.Violations {
		text += "\n  " + printable(v.String())
	}
	if r.Dir != "" {
		text += "\n  history and logs: " + r.Dir
	}
	return text
}
