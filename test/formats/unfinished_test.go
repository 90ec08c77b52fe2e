package formats

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator"
	"github.com/longshore-db/longshore/internal/node"
)

// A listener is a log's destination.
type listener func(line string)

func (l listener) Write(line []byte) (int, error) {
	l(string(line))
	return len(line), nil
}

func TestAnUnfinishedRebuildIsLeftToTheReleaseThatBeganIt(t *testing.T) {
	for _, set := range []string{"format-3-rebuild-ordered.zip", "format-3-survey-begun.zip"} {
		t.Run(set, func(t *testing.T) {
			c := newCluster(t)
			want := c.unpack(filepath.Join("testdata", "unfinished", set))
			ctx, stop := context.WithCancel(c.ctx)
			hear := listener(func(line string) {
				if strings.Contains(line, "recover --catalog") && strings.Contains(line, "the third release") {
					stop()
				}
			})
			var running sync.WaitGroup
			serve := func(names []string, run runner) {
				for _, name := range names {
					config := c.configure(c.ctx, name)
					config.Log = slog.New(slog.NewTextHandler(hear, nil))
					running.Go(func() {
						if err := run(ctx, config); err != nil {
							hear(err.Error())
						}
					})
				}
			}
			serve(c.coordinators, coordinator.Run)
			serve(c.nodes, node.Run)
			running.Wait()
			if marked, _ := filepath.Glob(filepath.Join(c.dir, "*", "FORMAT-[4-9]")); c.ctx.Err() != nil || len(marked) > 0 {
				t.Errorf("waiting for a refusal gave %v, and left the marks %v", c.ctx.Err(), marked)
			}
			if held := c.readFolders(); len(held) != len(want.Cluster) {
				t.Errorf("the nodes hold %d tables of %d", len(held), len(want.Cluster))
			}
		})
	}
}
