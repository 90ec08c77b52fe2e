package quorum

import (
	"testing"

	"github.com/longshore-db/longshore/internal/engine"
)

func TestDamagedCheckpointsAreRewrittenBeforeARestartNeedsThem(t *testing.T) {
	c := startedCluster(t)
	c.write(3, 500_000)
	c.settle()
	for _, co := range c.all {
		m := co.replica.Load().machine
		c.eventually("a checkpoint is saved", func() bool { return m.Durable() > 0 && !m.writing.Load() })
		saved := m.saved.Load()
		if m.scrub(); m.writing.Load() || m.saved.Load() != saved {
			t.Errorf("%s rewrites a sound checkpoint", co.name)
		}
		check(t, co.disk.Remove(co.disk.PathJoin(dataDir, engine.CheckpointDir, saved.File)))
		m.scrub()
		c.eventually("a new checkpoint is saved", func() bool { return m.saved.Load() != saved })
	}
	c.write(1, 10)
	c.crash(c.all...)
	c.start(c.all...)
	c.settle()
}
