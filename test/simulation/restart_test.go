package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// BenchmarkRestart times what a coordinator does as it starts: it reads a checkpoint, and applies the log since.
// It takes the flags of BenchmarkLeaderAlone.
func BenchmarkRestart(b *testing.B) {
	c := newInstantCluster(b, *leaderNodes, *leaderShards)
	c.log = [][]byte{}
	c.elect()
	c.connect(c.Nodes())
	c.rest()
	timed := func(what string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(time.Since(began).Seconds(), what+"-s")
	}
	var checkpoint bytes.Buffer
	timed("write", func() { _ = c.Capture()(&checkpoint) })
	log := c.log
	c = nil
	for b.Loop() {
		var read *catalog.Catalog
		var err error
		if timed("read", func() { read, err = catalog.Read(bytes.NewReader(checkpoint.Bytes())) }); err != nil {
			b.Fatal(err)
		}
		timed("standby", func() { health.New(read, time.Time{}) })

		read = newInstantCluster(b, *leaderNodes, *leaderShards).Catalog
		standby := health.NewStandby(read)
		for read.Watch(standby); standby.Scan(); {
		}
		timed("replay", func() {
			for _, entry := range log {
				batch := new(pb.Batch)
				if err := version.Decode(entry, batch); err != nil {
					b.Fatal(err)
				}
				read.Apply(read.Revision()+1, batch)
			}
		})
		b.ReportMetric(float64(read.Rewritten())/float64(read.Size()), "rewrites")
		b.ReportMetric(float64(checkpoint.Len())/float64(read.Size()), "size-over-estimate")
	}
}
