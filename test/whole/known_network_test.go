package whole_test

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/version"
	"github.com/longshore-db/longshore/test/whole"
)

// newestFolder stands for the data folder of a new process.
type newestFolder struct{}

func (newestFolder) Format() uint32          { return version.Newest }
func (newestFolder) MarkFormat(uint32) error { return nil }

// Only large clusters have idle connections between their processes, so the test keeps a pool such as theirs.
func TestAServerReplacesAllItsForgottenConnectionsTogether(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		createWith(c, "t", "value")
		folder, err := trust.Load(c.Dir)
		w.Must(err)
		pool := rpc.NewPool(folder, w.Network.NewHost().NewProgram().Dial)
		rpc.NewServer(folder, slog.New(slog.DiscardHandler)).CheckVersions(version.NewGate(newestFolder{}), pool)
		callEach := func() {
			for _, m := range c.Nodes() {
				w.Within(time.Minute, func() error {
					ctx, cancel := pool.Watch(w.Context(), m.Address())
					defer cancel()
					_, err := api.NewKVClient(pool.Conn(m.Address())).Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")})
					return err
				})
			}
		}
		callEach()
		w.Network.Forget()
		knownbug.Expect(w, "Nodes and coordinators find the connections that a firewall has forgotten one at a time", "it took", slowerThan(8*time.Second, callEach))
	})
}

func TestALeaderOnAThinLinkKeepsItsLeadWhileItWritesAPlan(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const tables = 4000
		url, _ := w.Store.Generate("b", gen.Config{Tables: tables, Files: tables, Bytes: tables << 8, UniformTables: true, UniformFiles: true, Seed: w.Seed})
		c := w.NewCluster("main", 3)
		leader := leadingCoordinator(c)
		losses := func() int {
			log, err := os.ReadFile(leader.LogFile)
			w.Must(err)
			return strings.Count(string(log), "no longer leading the cluster")
		}
		setRates(c.Coordinators(), 50<<10)
		time.Sleep(10 * time.Second)
		before := losses()
		defer c.Start("restore", url, "--detach").Interrupt()
		time.Sleep(30 * time.Second)
		var err error
		if losses() > before {
			err = errors.New("the leader has lost its lead")
		}
		knownbug.Expect(w, "On very thin links, a restore's plan can cost the leading coordinator its lead", "has lost its lead", err)
	})
}
