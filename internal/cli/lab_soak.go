package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/soak"
)

func newLabSoakCommand(env *environment) *cobra.Command {
	options := soak.Options{Bytes: 100e6, Logf: env.logf}
	command := &cobra.Command{
		Use:   "soak",
		Short: "Run one cluster for a long time, and check that nothing grows or slows down",
		Long: `Start six nodes and repeat one round of work: restore, read, write, back up, restore that backup,
verify and drop. Meanwhile the store's credentials expire and are renewed. It needs Linux.

The exit status is 0 if every step succeeded with the right answers, and if memory, descriptors,
disk use and each step's time were about the same in the last quarter of the rounds as in the second.`,
		Example: "  longshore lab soak --duration 1h",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", time.Hour, "begin no round after this long")
	flags.DurationVar(&options.Rest, "rest", 10*time.Second, "pause after each round, before the cluster is measured")
	flags.Var((*units.SizeFlag)(&options.Bytes), "bytes", "size of the backup")
	flags.Uint64Var(&options.Seed, "seed", 1, "chooses the data and latencies")
	flags.StringVar(&options.Dir, "dir", "", "`folder` in which to put the data (default: the temporary folder)")
	flags.BoolVar(&options.Keep, "keep", false, "leave the data and logs behind")
	options.EachRound = func(round soak.Round) {
		line := fmt.Sprintf("round %d at %.0f s, %d expired requests:", round.Number, round.Seconds, round.ExpiredRequests)
		for _, name := range slices.Sorted(maps.Keys(round.Figures)) {
			line += fmt.Sprintf(" %s=%s", name, figure(round.Figures[name]))
		}
		env.logf("%s", line)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Duration <= 0 || options.Rest < 0 {
			return usagef("--duration must be positive, and --rest not negative")
		}
		rounds, err := soak.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if len(rounds) < soak.LeastRounds {
			return fmt.Errorf("%s cannot show a trend; pass a longer --duration", counted(len(rounds), "round"))
		}
		trends := soak.Trends(rounds)
		text := fmt.Sprintf("%s; medians of the second and the last quarter:\n", counted(len(rounds), "round"))
		var rising []string
		for _, t := range trends {
			text += fmt.Sprintf("\n  %-26s%-10s%s", t.Figure, figure(t.Early), figure(t.Late))
			if !t.Flat {
				rising = append(rising, t.Figure)
			}
		}
		if err := env.result(map[string]any{"rounds": rounds, "trends": trends}, "%s", text); err != nil || rising == nil {
			return err
		}
		return fmt.Errorf("these rose in the course of the run: %s", strings.Join(rising, ", "))
	}
	return command
}
