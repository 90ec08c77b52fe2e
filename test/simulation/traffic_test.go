package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
)

func TestTrafficOutlivesLeadersAndNodes(t *testing.T) {
	for _, restarted := range []int{0, 2, 6} {
		w := newWorld(t, 1, 6, 3)
		job := w.submit("a", []int64{400 << 20})
		w.until("half the job", func() bool { return job.BytesSealed > job.Bytes/2 })
		for _, name := range w.names[:restarted] {
			w.stop(w.nodes[name])
		}
		w.elect()
		for _, name := range w.names {
			w.start(w.nodes[name])
		}
		w.finish(job)
		// The modelled nodes keep unfinished downloads, so each byte is fetched once. After a restart,
		// what came between the last seal and the first reports may be missed: here, one step.
		missed := int64(min(restarted, 1)*len(w.names)) * w.nodes["node-1"].speed
		if got, want := job.Outcome.Traffic.StoreBytes, catalog.Copies*job.Bytes; got > want || got < want-missed {
			t.Errorf("with %d nodes restarted, counted %d bytes of %d", restarted, got, want)
		}
	}
}
