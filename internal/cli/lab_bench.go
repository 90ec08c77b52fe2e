package cli

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/bench"
	"github.com/longshore-db/longshore/internal/version"
)

func newLabBenchCommand(env *environment) *cobra.Command {
	options := bench.Options{Logf: env.logf}
	var names []string
	var catalogue strings.Builder
	for _, s := range bench.Scenarios() {
		names = append(names, s.Name)
		fmt.Fprintf(&catalogue, "\n  %-27s %s", s.Name, s.About)
	}
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Time a restore against what the links and the store allow",
		Long: `Time a restore on a fresh cluster of real processes, with caps on the store and on each node's
link, and compare the time with the floor that those caps set. Then read every key back, and check
that the cluster is compact and balanced. It needs Linux.

The exit status is 0 if every check passed, whether or not the goals were met. The part of a name
before the slash runs all of that scenario's variants.

Scenarios:` + catalogue.String(),
		Example: `  longshore lab bench even --scale 0.2
  longshore lab bench store-bound --policy classic --tokens 36
  longshore lab bench request-bound --policy shared,rewrite --json`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: names,
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Policies, "policy", nil, "`designs` to use in place of the product's (repeatable): "+strings.Join(bench.Policies(), ", "))
	flags.IntVar(&options.Tokens, "tokens", 0, "requests in flight per node, for classic and fixed-tokens (default 64)")
	flags.Uint64Var(&options.Seed, "seed", 0, "chooses the data, latencies and faults (default: a new one)")
	flags.Float64Var(&options.Scale, "scale", 1, "shrink the nodes, data and store caps by this `factor`")
	flags.IntVar(&options.Nodes, "nodes", 0, "run only so many nodes, each with its usual share of the data")
	flags.DurationVar(&options.Timeout, "timeout", 0, "give the restore up after this long (default: 15 floors and 10m)")
	flags.StringVar(&options.Dir, "dir", "", "`folder` in which to put the data (default: the temporary folder)")
	flags.StringVar(&options.Program, "program", "", "the longshore `program` that the cluster runs, such as an older release (default: this one)")
	flags.StringVar(&options.Input, "input", "", "JSON Lines `file` of pairs, as for import, for the scenarios under real/")
	flags.BoolVar(&options.DryRun, "with-dry-run", false, "make a dry run first, and compare its expected time with the real one")
	flags.BoolVar(&options.Keep, "keep", false, "leave the data and logs behind")
	flags.StringVar(&options.Profiles, "profile", "", "save profiles and an execution trace of a node and the leading coordinator in this `folder`")
	command.RunE = func(command *cobra.Command, args []string) error {
		version.AcceptOlderServers() // for --program
		scenarios := bench.Find(args[0])
		if len(scenarios) == 0 {
			return usagef("unknown scenario %q: use one of %s", args[0], strings.Join(names, ", "))
		}
		if err := options.Check(); err != nil {
			return usageError{err}
		}
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64N(1e9)
		}
		var failures error
		for _, s := range scenarios {
			env.logf("Running %s with --seed %d.", s.Name, options.Seed)
			lines := &progressLines{out: env.stderr, warned: warned{}}
			options.Progress = func(job *api.Job) { lines.show(job, nil, time.Now()) }
			result, err := bench.Run(command.Context(), s, options)
			if err != nil {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
			if err := env.result(result, "%s", describeBench(result)); err != nil {
				return err
			}
			if !result.Verified {
				failures = errors.Join(failures, fmt.Errorf("%s failed its checks: %s; repeat it with --seed %d --keep to see the logs",
					s.Name, strings.Join(result.Problems, "; "), options.Seed))
			}
		}
		return failures
	}
	return command
}

func describeBench(r bench.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, policy %s, seed %d, scale %g\n%s: %s in %s and %s\n%.1f s", r.Scenario, r.Policy, r.Seed, r.Scale,
		counted(r.Nodes, "node"), units.Size(r.Bytes), counted(r.Tables, "table"), counted(r.Files, "file"), r.Seconds)
	if r.FloorSeconds != nil {
		fmt.Fprintf(&text, ", %.2f times the floor of %.1f s", r.Seconds / *r.FloorSeconds, *r.FloorSeconds)
	}
	if r.Verified {
		text.WriteString("; verified\n")
	} else {
		text.WriteString("; NOT VERIFIED\n")
	}
	if len(r.Named) > 0 {
		fmt.Fprintf(&text, "Named as slow or absent: %s\n", units.Some(r.Named))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(&text, "\n  %-34s %s", name, figure(r.Figures[name]))
	}
	text.WriteString("\n")
	for _, goal := range r.Goals {
		verdict, bound, value := "MISSED", "at most", "not measured"
		if goal.Met {
			verdict = "met"
		}
		if goal.AtLeast {
			bound = "at least"
		}
		if goal.Value != nil {
			value = figure(*goal.Value)
		}
		fmt.Fprintf(&text, "\n  %-8s%s is %s; the goal is %s %g", verdict, goal.Figure, value, bound, goal.Limit)
	}
	return strings.TrimRight(text.String(), "\n")
}

// figure writes four significant digits, or a whole number.
func figure(value float64) string {
	if value >= 1000 {
		return units.Count(int64(math.Round(value)))
	}
	return strconv.FormatFloat(value, 'g', 4, 64)
}
