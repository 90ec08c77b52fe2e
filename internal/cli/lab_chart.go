package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/lab/bench"
)

func newLabChartCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "chart",
		Short:   "Draw the throughput of benchmark runs as an SVG image",
		Long:    `Read the output of "lab bench --json" from stdin, and draw a panel for each scenario with a line for each run.`,
		Example: "  cat default.json classic.json | longshore lab chart > throughput.svg",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var results []bench.Result
			for lines := json.NewDecoder(env.stdin); ; {
				var r bench.Result
				err := lines.Decode(&r)
				if errors.Is(err, io.EOF) && len(results) > 0 {
					return env.printf("%s", bench.Chart(results))
				}
				if err == nil && len(r.Timeline) == 0 {
					err = errors.New("it has no timeline")
				}
				if err != nil {
					return fmt.Errorf(`read run %d from stdin: %w; give it the output of "longshore lab bench --json"`, len(results)+1, err)
				}
				results = append(results, r)
			}
		},
	}
}
